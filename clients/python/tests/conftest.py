import os
import socket
import subprocess
import threading
import time
import uuid
from contextlib import ExitStack, suppress
from pathlib import Path
from queue import SimpleQueue

import pytest

import xalog

REPOSITORY = Path(__file__).resolve().parents[3]
BINARY = os.environ.get("XALOG_BINARY", REPOSITORY / "target/debug/xalog")
# XALOG_* variables would set the flags of the child processes.
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith("XALOG_")}


def run_xalog(*arguments):
    subprocess.run([BINARY, *arguments], env=ENVIRONMENT, check=True, stdin=subprocess.DEVNULL)


def wait_until(condition):
    deadline = time.monotonic() + 60
    while True:
        with suppress(xalog.UnavailableError):
            if condition():
                return
        assert time.monotonic() < deadline, "the condition did not hold within 60 s"
        time.sleep(0.02)


class Node:
    """A real `xalog serve` process on a new store. It keeps its port across restarts."""

    def __init__(self, directory, *serve_arguments, endpoint="127.0.0.1:0", creates_store=True):
        self.directory = directory
        self.serve_arguments = serve_arguments
        self.endpoint = endpoint
        if creates_store:
            run_xalog("init", "--data-directory", directory)
        self.start()

    def start(self):
        command = [BINARY, "serve", "--data-directory", self.directory, "--listen", self.endpoint]
        command.append("--allow-unsafe-file-system")
        self.process = subprocess.Popen(
            [*command, *self.serve_arguments], env=ENVIRONMENT, stdout=subprocess.PIPE, text=True
        )
        self.endpoint = self.process.stdout.readline().removeprefix("listening on ").strip()
        assert self.endpoint, "the node exited before listening"

    def kill(self):
        self.process.kill()
        self.process.wait()
        self.process.stdout.close()

    def restart(self, client):
        self.kill()
        self.start()
        wait_until(client.get_store_id)


def read_ahead(chunks):
    """Buffers any number of chunks, as a proxy in front of a slow link may."""
    buffer = SimpleQueue()

    def fill_buffer():
        with suppress(OSError):
            for chunk in chunks:
                buffer.put(chunk)
        buffer.put(b"")

    threading.Thread(target=fill_buffer, daemon=True).start()
    return iter(buffer.get, b"")


class FaultProxy:
    """A TCP proxy in front of a node. discard applies to the connections that exist when it is called."""

    def __init__(self, node):
        self.node_address = ("127.0.0.1", int(node.endpoint.split(":")[1]))
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.endpoint = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.sockets = {"requests": [], "responses": []}
        self.discarded_sockets = set()
        self.discarded_request = threading.Event()
        self.discarded_bytes = b""
        self.refuses_connections = False
        self.handshake_delay = 0
        self.seconds_per_byte = 0
        self.reads_ahead = False
        # Until this monotonic time, a connection is closed after 2 MiB.
        self.limit_end_time = 0
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                if self.refuses_connections:
                    client.close()
                    continue
                server = socket.create_connection(self.node_address)
                for direction, source, target in (
                    ("requests", client, server),
                    ("responses", server, client),
                ):
                    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    self.sockets[direction].append(source)
                    threading.Thread(target=self.copy_bytes, args=(source, target), daemon=True).start()

    def copy_bytes(self, source, target):
        time.sleep(self.handshake_delay)
        with suppress(OSError), source:
            chunks = iter(lambda: source.recv(65536), b"")
            byte_count = 0
            for data in read_ahead(chunks) if self.reads_ahead else chunks:
                byte_count += len(data)
                if byte_count > 2 << 20 and time.monotonic() < self.limit_end_time:
                    target.shutdown(socket.SHUT_RDWR)
                    return
                if source not in self.discarded_sockets:
                    target.sendall(data)
                    time.sleep(self.seconds_per_byte * len(data))
                    continue
                self.discarded_bytes += data
                if len(data) > 40:  # Longer than HTTP/2's control frames.
                    self.discarded_request.set()

    def discard(self, direction):
        self.discarded_sockets.update(self.sockets[direction])

    def close_connections(self):
        for connection in self.sockets["requests"] + self.sockets["responses"]:
            with suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def close(self):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()
        self.close_connections()


@pytest.fixture
def cleanup():
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def start_node(tmp_path, cleanup):
    def start(*serve_arguments, **options):
        node = Node(tmp_path / uuid.uuid4().hex, *serve_arguments, **options)
        cleanup.callback(node.kill)
        return node

    return start


@pytest.fixture
def connect(cleanup):
    """Creates clients whose lock conflicts fail at once."""

    def create_client(endpoint, **options):
        options = {"lock_timeout": 0, "request_timeout": 60} | options
        return cleanup.enter_context(xalog.Client(endpoint, **options))

    return create_client


@pytest.fixture
def node(start_node):
    return start_node()


@pytest.fixture
def client(node, connect):
    return connect(node.endpoint)


@pytest.fixture
def proxy(node, client, cleanup):
    client.get_store_id()
    proxy = FaultProxy(node)
    cleanup.callback(proxy.close)
    return proxy


@pytest.fixture
def xid():
    return xalog.Xid(7, b"booking\x00\xff", b"branch")
