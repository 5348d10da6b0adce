"""One host's part of each step. All hosts run a step at once, and only files pass between them."""

import contextlib
import gzip
import json
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from . import jta
from .faults import FAULTS, Fault
from .plan import BenchmarkError, Host, Member, Plan
from .sampling import (
    Counters,
    fetch_metrics,
    list_children,
    sample_cpus,
    sample_process,
    sleep_until,
    subtract_counters,
)
from .servers import LOG_TAIL_SIZE, Server, XalogServer, create_roofline_server

MAX_MEMBER_LOG_SIZE = 64 << 10
# The JTA benchmark needs this many stores, also to preload them.
MIN_STORE_COUNT = 2


class HostSteps:
    def __init__(self, plan: Plan, host: Host, output_directory: Path) -> None:
        self.plan = plan
        self.settings = plan.settings
        self.host = host
        self.output_directory = output_directory
        self.directory = Path(self.settings.data_directory) / f"xalog-fleet-{plan.name}-{host.address}"
        members = plan.list_members(host)
        self.servers = [XalogServer(plan, member, self.directory) for member in members]
        self.roofline_servers = [create_roofline_server(plan, member, self.directory) for member in members]

    def write_result(self, kind: str, text: str) -> None:
        self.output_directory.mkdir(parents=True, exist_ok=True)
        path = self.output_directory / f"{self.plan.name}.{kind}.{self.host.address}.gz"
        path.write_bytes(gzip.compress(text.encode()))

    def start_servers(self) -> None:
        if self.directory.exists():
            raise BenchmarkError(f"{self.directory} exists: run the step stop first")
        self.directory.mkdir(parents=True)
        for server in self.roofline_servers if self.settings.roofline_seconds else []:
            server.start_process()
        for server in self.servers:
            if server.member.member_index == 0:
                server.create_store()
            server.start_process()
        for server in self.servers:
            server.wait_for_role()

    def preload_stores(self) -> None:
        hosts = self.plan.client_hosts[: self.settings.stores // MIN_STORE_COUNT]
        if self.host in hosts:
            groups = self.plan.groups[hosts.index(self.host) :: len(hosts)]
            subprocess.run(self.build_command("preload", groups), check=True, capture_output=True)

    def build_command(self, phase: str, groups: list[list[Member]]) -> list[str]:
        return [*jta.build_phase_command(self.plan, phase, groups), f"--directory={self.directory}"]

    def start_client(self, cleanup: contextlib.ExitStack, command: list[str]) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        cleanup.enter_context(process)
        cleanup.callback(process.kill)
        return process

    def sample_host(self, servers: list[Server], client_ids: list[int]) -> dict[str, Counters]:
        """A restarted server has a new key, because its counters start again."""
        samples = {"cpus": sample_cpus(), **{f"client {pid}": sample_process(pid) for pid in client_ids}}
        for server in servers:
            if process_id := server.find_process_id():
                sample = samples[f"{server.directory.name} {process_id}"] = sample_process(process_id)
                if isinstance(server, XalogServer):
                    sample.update(fetch_metrics(server.member.metrics_address))
        return samples

    def measure_host(
        self, servers: list[Server], list_clients: Callable[[], list[int]], start_time: int, seconds: float
    ) -> dict[str, Any]:
        sleep_until(start_time)
        client_ids = list_clients()
        start = self.sample_host(servers, client_ids)
        sleep_until(start_time + seconds)
        end = self.sample_host(servers, client_ids)
        changes = {key: subtract_counters(sample, start.get(key, {})) for key, sample in end.items()}
        return {
            "address": self.host.address,
            "seconds": seconds,
            "cpus": changes["cpus"],
            "clients": [changes[f"client {process_id}"] for process_id in client_ids],
            "servers": {
                key.split()[0]: {**changes[key], "is_leader": sample.get("serving", 0)}
                for key, sample in end.items()
                if key.startswith("store")
            },
        }

    def format_roofline_store(self, group: list[Member]) -> str:
        """A follower confirms where that saves a crossing between zones."""
        leader = group[0]
        if len(group) == 3 and not self.settings.roofline_without_confirmation:
            for member in group[1:]:
                if member.host.zone == self.host.zone != leader.host.zone:
                    return f"{leader.roofline_address}+{member.member_index}={member.roofline_address}"
        return leader.roofline_address

    def run_roofline(self, start_time: int) -> None:
        settings = self.settings
        command = [
            *(f"{settings.tools_directory}/roofline", "load", f"--concurrency={settings.threads}"),
            *(f"--rate={settings.rate / settings.jvms}", f"--start-time={start_time}"),
            f"--duration-seconds={settings.roofline_seconds}",
            *(f"--stores={self.format_roofline_store(group)}" for group in self.plan.groups),
            *(["--reads"] if settings.reads else []),
            *([f"--decision-directory={self.directory}"] if settings.two_phase else []),
        ]
        with contextlib.ExitStack() as cleanup:
            clients = [
                self.start_client(cleanup, [*command, f"--client-index={index}"])
                for index in self.plan.list_jvm_indexes(self.host)
            ]
            # A client that has exited keeps its counters until it is reaped.
            client_ids = [client.pid for client in clients]
            seconds = settings.roofline_seconds
            result = self.measure_host(self.roofline_servers, lambda: client_ids, start_time, seconds)
            result.update(
                start_time=start_time, loads=[json.loads(read_output(client)) for client in clients]
            )
        self.write_result(f"roofline.{start_time}", json.dumps(result))

    def apply_fault(self, start_time: int) -> list[str]:
        if not self.settings.fault:
            return []
        fault_time = start_time + self.settings.fault_start
        sleep_until(fault_time)
        fault = Fault(self.plan, self.servers, fault_time, fault_time + self.settings.fault_seconds)
        return FAULTS[self.settings.fault](fault)

    def run_load(self, start_time: int) -> None:
        if time.time() > start_time - self.settings.warmup:
            raise BenchmarkError(
                f"--start-time {start_time} leaves no time for --warmup {self.settings.warmup}"
            )
        with contextlib.ExitStack() as cleanup:
            executor = ThreadPoolExecutor()
            launcher = output = None
            if self.host in self.plan.client_hosts:
                command = self.build_command("load", self.plan.groups)
                command.append(f"--machine-index={self.plan.client_hosts.index(self.host)}")
                command.append(time.strftime("--start-time=%Y-%m-%dT%H:%M:%SZ", time.gmtime(start_time)))
                launcher = self.start_client(cleanup, command)
                output = executor.submit(read_output, launcher)
            events = executor.submit(self.apply_fault, start_time)

            def list_jvms() -> list[int]:
                return list_children(launcher.pid) if launcher else []

            # The JVMs exit at the end, and their counters with them.
            seconds = get_sample_seconds(self.settings.duration)
            result = self.measure_host([*self.servers], list_jvms, start_time, seconds)
            self.write_result("samples", json.dumps({**result, "events": events.result()}))
            if output:
                self.write_result("load", output.result())
        for server in self.servers:
            server.check_is_running()

    def audit_stores(self) -> None:
        if self.host != self.plan.client_hosts[0]:
            return
        paths = self.plan.find_results("load")
        if len(paths) != len(self.plan.client_hosts):
            raise BenchmarkError(
                f"{self.plan.results_directory} has the load results of {len(paths)} of"
                f" {len(self.plan.client_hosts)} hosts: copy those of all hosts into it"
            )
        loads_path, results_path = self.directory / "loads", self.directory / "results.json"
        loads_path.write_bytes(b"".join(gzip.decompress(path.read_bytes()) for path in paths))
        results_path.unlink(missing_ok=True)
        command = self.build_command("audit", self.plan.groups)
        command += [f"--load-output={loads_path}", f"--results-file={results_path}"]
        text = subprocess.run(command, check=True, capture_output=True).stdout.decode()
        self.write_result(
            "audit", json.dumps({"text": text, "results": json.loads(results_path.read_text())})
        )

    def stop_servers(self) -> None:
        """Also saves the end of each log, and deletes the data."""
        for server in (*self.servers, *self.roofline_servers):
            server.send_signal(signal.SIGKILL)
        for server in (*self.servers, *self.roofline_servers):
            server.wait_for_exit()
        if self.directory.exists():
            paths = sorted((*self.directory.glob("*.log"), *self.directory.glob("xalog-benchmark*/*/*.log")))
            tails = {path: path.read_text(errors="replace")[-MAX_MEMBER_LOG_SIZE:] for path in paths}
            self.write_result("logs", "".join(f"==> {path}\n{tail}" for path, tail in tails.items() if tail))
            shutil.rmtree(self.directory)


def get_sample_seconds(duration: int) -> float:
    return duration - min(0.5, duration / 4)


def read_output(process: subprocess.Popen[bytes]) -> str:
    output, errors = process.communicate()
    if process.returncode != 0:
        raise subprocess.CalledProcessError(
            process.returncode, process.args, output, errors[-2 * LOG_TAIL_SIZE :]
        )
    return output.decode()


# In their order. Those of TIMED_STEPS take the start of their measurement, in Unix seconds.
STEP_NAMES = ("start", "roofline", "preload", "load", "audit", "stop")
TIMED_STEPS = {"roofline": HostSteps.run_roofline, "load": HostSteps.run_load}
UNTIMED_STEPS = {
    "start": HostSteps.start_servers,
    "preload": HostSteps.preload_stores,
    "audit": HostSteps.audit_stores,
    "stop": HostSteps.stop_servers,
}
