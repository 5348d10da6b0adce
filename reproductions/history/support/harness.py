"""Starts xalog processes on loopback, and maps a scenario's result to an exit status."""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import xalog

MIB = 1 << 20
FIRST_PORT, LAST_PORT = map(int, os.environ.get("TEST_PORT_RANGE", "19000-19999").split("-"))
allocated_ports = set()


class BugDetected(Exception):
    """The product's behaviour differs from the expected one."""


def check_behaviour(condition, message):
    if not condition:
        raise BugDetected(message)


def allocate_port():
    for port in random.sample(range(FIRST_PORT, LAST_PORT + 1), LAST_PORT + 1 - FIRST_PORT):
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port))
            if port not in allocated_ports:
                allocated_ports.add(port)
                return port
    raise RuntimeError(f"no port from {FIRST_PORT} to {LAST_PORT} is free")


def wait_until(predicate, timeout, description):
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise RuntimeError(f"timeout of {timeout} s while waiting for {description}")
        time.sleep(0.1)
    return result


def get_last_line(text):
    return (text.strip().splitlines() or [""])[-1]


class Process:
    def __init__(self, fixture, arguments, binary=None):
        self.log_path = fixture.create_path("log")
        with open(self.log_path, "w") as log_file:
            self.child = subprocess.Popen(
                [binary or fixture.binary, *map(str, arguments)],
                stdout=log_file,
                stderr=log_file,
                env=fixture.environment,
            )
        fixture.cleanup.callback(self.stop_process, signal.SIGKILL)

    def stop_process(self, signal_number=signal.SIGTERM):
        if self.child.poll() is None:
            self.child.send_signal(signal_number)
            try:
                self.child.wait(15)
            except subprocess.TimeoutExpired:
                self.child.kill()
                self.child.wait()

    def read_log(self):
        return self.log_path.read_text(errors="replace")


class Node:
    def __init__(self, fixture, flags=(), directory=None, binary=None):
        self.fixture, self.flags, self.binary = fixture, list(flags), binary
        self.directory = directory or fixture.create_path("data")
        self.address = f"127.0.0.1:{allocate_port()}"

    def initialize_store(self):
        self.fixture.run_checked("init", "--data-directory", self.directory, binary=self.binary)
        return self

    def start_node(self):
        cache_flags = [] if "--cache-size" in self.flags else ["--cache-size", "64MiB"]
        self.process = Process(
            self.fixture,
            [
                "serve",
                "--data-directory",
                self.directory,
                "--listen",
                self.address,
                "--threads",
                2,
                *cache_flags,
                *self.flags,
            ],
            self.binary,
        )
        wait_until(
            lambda: "listening on" in self.process.read_log() or self.process.child.poll() is not None,
            30,
            f"the start of {self.address}",
        )
        if self.process.child.poll() is not None:
            raise RuntimeError(f"{self.address} exited: {self.process.read_log()}")
        return self

    def stop_node(self, signal_number=signal.SIGTERM):
        self.process.stop_process(signal_number)

    def list_log_files(self):
        return sorted(path.name for path in (self.directory / "log").iterdir())


class Fixture:
    def __init__(self):
        self.binary = os.environ["XALOG_BIN"]
        self.cleanup = contextlib.ExitStack()
        self.directory = Path(tempfile.mkdtemp(prefix="xalog-history-"))
        self.cleanup.callback(shutil.rmtree, self.directory, ignore_errors=True)
        self.path_count = 0
        self.environment = {
            "PATH": os.environ["PATH"],
            "TOKIO_WORKER_THREADS": "2",
            "XALOG_ALLOW_UNSAFE_FILE_SYSTEM": "true",
        }

    def create_path(self, name):
        self.path_count += 1
        return self.directory / f"{name}-{self.path_count}"

    def run_command(self, *arguments, timeout=120, binary=None):
        return subprocess.run(
            [binary or self.binary, *map(str, arguments)],
            capture_output=True,
            text=True,
            errors="replace",
            timeout=timeout,
            env=self.environment,
        )

    def run_checked(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        if result.returncode:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def wait_for_store(self, endpoint, binary=None):
        wait_until(
            lambda: self.run_command("status", "--endpoint", endpoint, binary=binary).returncode == 0,
            60,
            f"the store {endpoint}",
        )

    def start_single_node(self, *flags, binary=None):
        node = Node(self, flags, binary=binary).initialize_store().start_node()
        self.wait_for_store(node.address, binary)
        return node

    def start_group(self, *flags):
        """Returns three voters and their endpoint."""
        nodes = [Node(self, flags) for _ in range(3)]
        nodes[0].initialize_store()
        for node in nodes:
            node.flags += ["--peer", ",".join(peer.address for peer in nodes)]
            node.start_node()
        endpoint = "+".join(node.address for node in nodes)
        self.wait_for_followers(endpoint)
        return nodes, endpoint

    def wait_for_followers(self, endpoint, follower_count=2):
        wait_until(lambda: self.list_members(endpoint).count("counting") == follower_count, 60, "the followers")
        self.wait_for_store(endpoint)

    def list_members(self, endpoint):
        return self.run_command("members", "--endpoint", endpoint).stdout

    def find_leader(self, nodes):
        endpoint = "+".join(node.address for node in nodes)

        def find_leading_node():
            rows = [row.split() for row in self.list_members(endpoint).splitlines()]
            addresses = [row[0] for row in rows if "leading" in row]
            return next((node for node in nodes if node.address in addresses), None)

        return wait_until(find_leading_node, 60, "a leader")

    def connect_client(self, endpoint, **options):
        return self.cleanup.enter_context(xalog.Client(endpoint, **options))

    def clean_log(self, endpoint, binary=None):
        self.run_checked("clean", "--endpoint", endpoint, binary=binary)
        self.run_checked("checkpoint", "--endpoint", endpoint, binary=binary)


def commit_rows(client, rows):
    """A value of None deletes its key."""

    def commit_once():
        with client.begin_transaction() as transaction:
            for key, value in rows.items():
                transaction.delete(key) if value is None else transaction.put(key, value)

    xalog.run_with_retries(commit_once, timeout=60)
    return rows


def overwrite_rows(client, total_mib, prefix=b"filler/"):
    """Appends total_mib to the log, of which the last 1 MiB stays live."""
    for _ in range(total_mib):
        commit_rows(client, {b"%s%d" % (prefix, index): os.urandom(256 << 10) for index in range(4)})


def read_export(path):
    def decode_field(row, name):
        return row[name].encode() if name in row else bytes.fromhex(row[f"{name}_hex"])

    with open(path) as file:
        return [(decode_field(row, "key"), decode_field(row, "value")) for row in map(json.loads, file)]


def run_scenario(scenario):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        fixture = Fixture()
        with fixture.cleanup:
            status, message = 0, scenario(fixture, "--control" in sys.argv)
    except BugDetected as error:
        status, message = 1, f"BUG: {' '.join(str(error).split())}"
    except Exception as error:
        traceback.print_exc()
        status, message = 2, f"ERROR: {error!r}"
    print(message, flush=True)
    os._exit(status)
