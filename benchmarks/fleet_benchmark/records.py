"""Runs HoldBenchmark of clients/java/example on three groups, in the zones that benchmarks/fleet creates."""

import argparse
import contextlib
import os
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .command_line import ROOT_DIRECTORY, add_settings, create_settings
from .jta import JVM_OPTIONS
from .network import list_local_hosts
from .plan import BenchmarkError, Host, Plan, write_plan
from .runner import LocalRunner
from .sampling import Counters, add_counters, sample_cpus, sample_process, sleep_until, subtract_counters
from .steps import HostSteps, read_output

STORE_NAMES = ("inventory", "billing", "shipments")
VARIANTS = ("records", "by-hand")
EXAMPLE_DIRECTORY = ROOT_DIRECTORY / "clients/java/example/target"


class HoldRun:
    def __init__(self, cleanup: contextlib.ExitStack, plan: Plan) -> None:
        self.cleanup = cleanup
        self.plan = plan
        self.settings = plan.settings
        self.runner = LocalRunner(cleanup, plan)
        self.fleet_path = plan.path.with_suffix(".toml")
        self.tls_paths = {name: plan.tls_directory / f"{name}.pem" for name in ("certificate", "key", "ca")}

    def start_stores(self) -> None:
        self.cleanup.callback(self.runner.run_step, "stop")
        self.runner.run_step("start")
        command = [self.settings.xalog, "register-stores", f"--fleet={self.fleet_path}"]
        command += [f"--tls-{name}={path}" for name, path in self.tls_paths.items()]
        command += [
            f"{name}={group[0].address}" for name, group in zip(STORE_NAMES, self.plan.groups, strict=True)
        ]
        self.runner.run_script(self.plan.hosts[0], shlex.join(command))

    def start_jvm(self, host: Host, *arguments: str) -> subprocess.Popen[bytes]:
        class_path = f"{self.settings.jar}:{Path(self.settings.jar).parent}/test-classes"
        command = ["java", *JVM_OPTIONS, "-cp", class_path, "io.xalog.example.HoldBenchmark", *arguments]
        command += [f"--xalog.defaults.tls.{name}={path}" for name, path in self.tls_paths.items()]
        command.append(f"--xalog.fleet-file={self.fleet_path}")
        process = subprocess.Popen(
            [*self.runner.build_shell_prefix(host), f"exec {shlex.join(command)}"],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.kill)
        return process

    def sample_processes(self, jvms: list[subprocess.Popen[bytes]]) -> list[Counters]:
        """Returns the sums of the JVMs, of the members and of the CPUs."""
        servers = [
            server for host in self.plan.hosts for server in HostSteps(self.plan, host, Path()).servers
        ]
        id_lists = [[jvm.pid for jvm in jvms], [server.find_process_id() or 0 for server in servers]]
        return [*(add_counters(list(map(sample_process, ids))) for ids in id_lists), sample_cpus()]

    def measure_holds(self, variant: str) -> str:
        settings, hosts = self.settings, self.plan.client_hosts
        self.start_stores()
        read_output(self.start_jvm(hosts[0], "setup"))
        start_time = time.time() + settings.startup_seconds + settings.warmup
        options = [f"--start-millis={round(start_time * 1000)}", f"--seconds={settings.duration}"]
        options.append(f"--threads={settings.threads}")
        options.append(f"--interval-nanos={settings.rate and 10**9 * settings.jvms // settings.rate}")
        jvms = [
            self.start_jvm(hosts[index % len(hosts)], variant, *options) for index in range(settings.jvms)
        ]
        with ThreadPoolExecutor(len(jvms)) as executor:
            outputs = executor.map(read_result, jvms)
            sleep_until(start_time)
            start_samples = self.sample_processes(jvms)
            sleep_until(start_time + settings.duration)
            *changes, cpus = map(subtract_counters, self.sample_processes(jvms), start_samples)
            results = list(outputs)

        hold_count = sum(result[0] for result in results)
        if (audited_counts := read_result(self.start_jvm(hosts[0], "audit"))) != [hold_count] * 2:
            raise BenchmarkError(f"{hold_count} holds returned, but slots and credit show {audited_counts}")
        latencies = sorted(latency / 1000 for result in results for latency in result[1:])
        p50, p99 = (latencies[len(latencies) * percent // 100] for percent in (50, 99))
        jvm_us, member_us = (
            1e6 * (change["user_seconds"] + change["system_seconds"]) / len(latencies) for change in changes
        )
        return (
            f"{variant}: {len(latencies) / settings.duration:,.0f} holds/s;"
            f" p50 {p50:.1f} ms, p99 {p99:.1f} ms;"
            f" CPU per hold {jvm_us + member_us:.0f} us: JVMs {jvm_us:.0f}, members {member_us:.0f};"
            f" CPUs {cpus.get('idle', 0) / sum(cpus.values()):.0%} idle,"
            f" {cpus.get('steal', 0) / sum(cpus.values()):.0%} stolen"
        )


def read_result(process: subprocess.Popen[bytes]) -> list[int]:
    (line,) = (line for line in read_output(process).splitlines() if line.startswith("result "))
    return list(map(int, line.split()[1:]))


def main() -> None:
    # So that the servers are stopped.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(
        description="Holds on one sailing, through typed records and by hand, in alternation. It needs root,"
        " and `mvn package` of clients/java/example. Options for other workloads and faults have no effect."
    )
    parser.add_argument("--rounds", type=int, default=3, help="runs of each variant (default: 3)")
    parser.add_argument("--only", choices=VARIANTS, help="omits the other variant")
    add_settings(parser)
    parser.set_defaults(
        stores=len(STORE_NAMES), roofline_seconds=0, hosts=None, jar=EXAMPLE_DIRECTORY / "xalog-example.jar"
    )
    options = parser.parse_args()
    try:
        settings = create_settings(options, [], set())
        for variant in ([options.only] if options.only else list(VARIANTS)) * options.rounds:
            with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as cleanup:
                path = Path(directory) / f"records-{os.getpid()}.json"
                plan = write_plan(path, settings, list_local_hosts(settings))
                print(HoldRun(cleanup, plan).measure_holds(variant), flush=True)
    except BenchmarkError as error:
        sys.exit(f"error: {error}")
    except subprocess.CalledProcessError as error:
        sys.exit(f"error: {error}\n{(error.stderr or b'').decode(errors='replace')}")
