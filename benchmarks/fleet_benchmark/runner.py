"""Runs all steps of a plan: in the namespaces of this machine, or through a remote shell."""

import contextlib
import gzip
import json
import math
import shlex
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import jta
from .network import LocalNetwork
from .plan import BenchmarkError, Host, Plan
from .sampling import sample_process, sleep_until, subtract_counters

COMMAND_PATH = Path(__file__).resolve().parent.parent / "fleet"


class Runner:
    def __init__(self, plan: Plan, build_shell_prefix: Callable[[Host], list[str]]) -> None:
        self.plan = plan
        self.build_shell_prefix = build_shell_prefix

    def run_script(self, host: Host, script: str, input_bytes: bytes = b"") -> bytes:
        result = subprocess.run(
            [*self.build_shell_prefix(host), script], input=input_bytes, capture_output=True
        )
        if result.returncode != 0:
            raise BenchmarkError(f"on {host.address}: {result.stderr.decode(errors='replace').strip()}")
        return result.stdout

    def run_on_hosts(self, function: Callable[[Host], object]) -> None:
        with ThreadPoolExecutor(len(self.plan.hosts)) as executor:
            list(executor.map(function, self.plan.hosts))

    def run_step(self, name: str, *options: str) -> None:
        print(f"{time.strftime('%T')} {self.plan.name}: {name}", file=sys.stderr)
        command = [str(COMMAND_PATH), "step", name, f"--plan={self.plan.path}", *options]
        self.run_on_hosts(
            lambda host: self.run_script(host, shlex.join([*command, f"--host={host.address}"]))
        )

    def run_measurement(self, name: str, start_time: int, seconds: int) -> None:
        self.run_step(name, f"--start-time={start_time}")

    def exchange_files(self) -> None:
        """Gives this machine every host's results, and the auditing host all of them."""

    def run_steps(self) -> None:
        settings = self.plan.settings
        try:
            self.run_step("start")
            if settings.roofline_seconds:
                start_time = math.ceil(time.time()) + settings.startup_seconds
                self.run_measurement("roofline", start_time, settings.roofline_seconds)
            self.run_step("preload")
            start_time = math.ceil(time.time()) + settings.startup_seconds + settings.warmup
            self.run_measurement("load", start_time, settings.duration)
            self.exchange_files()
            self.run_step("audit")
        finally:
            self.run_step("stop")
            self.exchange_files()


class LocalRunner(Runner):
    def __init__(self, cleanup: contextlib.ExitStack, plan: Plan) -> None:
        self.network = LocalNetwork(cleanup, plan.settings, plan.hosts)
        super().__init__(plan, self.network.build_shell_prefix)

    def run_measurement(self, name: str, start_time: int, seconds: int) -> None:
        """Also measures the relay, to show whether it limited the load."""
        relay = self.network.relay
        if not relay or name != "load":
            return super().run_measurement(name, start_time, seconds)
        with ThreadPoolExecutor() as executor:
            step = executor.submit(super().run_measurement, name, start_time, seconds)
            sleep_until(start_time)
            self.network.query_relay()
            start_sample = sample_process(relay.pid)
            sleep_until(start_time + seconds)
            result = self.network.query_relay() | subtract_counters(sample_process(relay.pid), start_sample)
            step.result()
        return write_local_result(self.plan, "relay", result)


class RemoteRunner(Runner):
    """Every host has this checkout and the programs at the same paths as this machine."""

    def __init__(self, plan: Plan, remote_shell: str) -> None:
        super().__init__(plan, lambda host: [*shlex.split(remote_shell), host.address])
        self.send_files(plan.hosts, [plan.path, plan.tls_directory])

    def send_files(self, hosts: list[Host], paths: list[Path]) -> None:
        directory = self.plan.path.parent
        command = ["tar", "-cC", str(directory), "--", *(str(path.relative_to(directory)) for path in paths)]
        archive = subprocess.run(command, check=True, capture_output=True).stdout
        quoted_path = shlex.quote(str(directory))
        script = f"mkdir -p {quoted_path}/results && tar -xC {quoted_path}"
        self.run_on_hosts(lambda host: host in hosts and self.run_script(host, script, archive))

    def exchange_files(self) -> None:
        directory = self.plan.results_directory
        directory.mkdir(exist_ok=True)

        def fetch_results(host: Host) -> None:
            pattern = shlex.quote(f"{self.plan.name}.*.{host.address}.gz")
            script = f"cd {shlex.quote(str(directory))} && find . -name {pattern} | tar -cT -"
            archive = self.run_script(host, script)
            subprocess.run(["tar", "-xC", directory], input=archive, check=True, capture_output=True)

        self.run_on_hosts(fetch_results)
        if paths := self.plan.find_results("load"):
            self.send_files(self.plan.client_hosts[:1], paths)


def write_local_result(plan: Plan, kind: str, result: object) -> None:
    plan.results_directory.mkdir(exist_ok=True)
    path = plan.results_directory / f"{plan.name}.{kind}.local.gz"
    path.write_bytes(gzip.compress(json.dumps(result).encode()))


def run_postgresql(plan: Plan) -> None:
    """The JTA benchmark starts the primaries and their standbys itself, so no link has a delay."""
    print(f"{time.strftime('%T')} {plan.name}: PostgreSQL", file=sys.stderr)
    settings, results_path = plan.settings, plan.path.with_suffix(".postgresql")
    command = [*jta.build_workload_command(settings), "--groups", "--tls", f"--nodes={settings.stores}"]
    command += [f"--directory={settings.data_directory}", f"--results-file={results_path}"]
    text = subprocess.run(command, check=True, capture_output=True).stdout.decode()
    write_local_result(plan, "audit", {"text": text, "results": json.loads(results_path.read_text())})
    results_path.unlink()
