"""The servers of one host. They outlive the step that starts them, so files have their process IDs."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from .plan import BenchmarkError, Member, Plan
from .sampling import fetch_metrics, read_stat_fields

START_TIMEOUT_SECONDS = 120
EXIT_TIMEOUT_SECONDS = 60
POLL_INTERVAL_SECONDS = 0.05
LOG_TAIL_SIZE = 2000
# Indexes into read_stat_fields.
THREAD_COUNT_FIELD = 17
START_TIME_FIELD = 19
# Members record a request's phases only above --slow-request-threshold, which costs CPU time.
TRACED_STORE_INTERVAL = 4


def is_store_traced(store_index: int) -> bool:
    return store_index % TRACED_STORE_INTERVAL == 0


def wait_until(predicate: Callable[[], bool], timeout_seconds: float, description: str) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            raise BenchmarkError(f"expected {description} within {timeout_seconds} s")
        time.sleep(POLL_INTERVAL_SECONDS)


class Server:
    def __init__(self, directory: Path, command: list[str]) -> None:
        self.directory = directory
        self.command = command
        self.log_path = directory.with_suffix(".log")
        self.process_id_path = directory.with_suffix(".pid")

    def start_process(self) -> None:
        self.directory.mkdir(exist_ok=True)
        with self.log_path.open("a") as log:
            process = subprocess.Popen(self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        self.process_id_path.write_text(f"{process.pid} {read_stat_fields(process.pid)[START_TIME_FIELD]}")

    def find_process_id(self) -> int | None:
        """Returns None once it has exited, even if another process has got its ID."""
        with contextlib.suppress(OSError):
            process_id, start_time = self.process_id_path.read_text().split()
            fields = read_stat_fields(int(process_id))
            # Its ports and file locks stay in use until its last thread has ended.
            has_exited = fields[0] == "Z" and int(fields[THREAD_COUNT_FIELD]) <= 1
            if fields[START_TIME_FIELD] == start_time and not has_exited:
                return int(process_id)
        return None

    def send_signal(self, number: signal.Signals) -> None:
        if process_id := self.find_process_id():
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, number)

    def wait_for_exit(self) -> None:
        wait_until(lambda: not self.find_process_id(), EXIT_TIMEOUT_SECONDS, f"{self.directory.name} to exit")

    def check_is_running(self) -> None:
        if not self.find_process_id():
            log_tail = self.log_path.read_text(errors="replace")[-LOG_TAIL_SIZE:]
            raise BenchmarkError(f"{self.directory.name} has exited:\n{log_tail}")


class XalogServer(Server):
    def __init__(self, plan: Plan, member: Member, host_directory: Path) -> None:
        self.member = member
        directory = host_directory / member.name
        peers = [peer.address for peer in plan.groups[member.store_index] if peer != member]
        options = {
            "data-directory": directory,
            "listen": member.address,
            "metrics-listen": member.metrics_address,
            "peer": ",".join(peers),
            # The default of 1 GiB for each member would fill a disk that all of them share.
            "history-size": "64MiB",
            **{f"tls-{name}": plan.tls_directory / f"{name}.pem" for name in ("certificate", "key", "ca")},
            **({"slow-request-threshold": "1us"} if is_store_traced(member.store_index) else {}),
        }
        extra_options = [option.replace("{zone}", member.host.zone) for option in plan.settings.serve_options]
        extra_names = {option.removeprefix("--").partition("=")[0] for option in extra_options}
        flags = [f"--{name}={value}" for name, value in options.items() if name not in extra_names]
        command = [plan.settings.xalog, "serve", "--allow-unsafe-file-system", *flags, *extra_options]
        super().__init__(directory, command)

    def create_store(self) -> None:
        command = [self.command[0], "init", f"--data-directory={self.directory}"]
        subprocess.run(command, check=True, capture_output=True)

    def delete_data(self) -> None:
        shutil.rmtree(self.directory)

    def is_leader(self, timeout_seconds: float) -> bool | None:
        """Returns None if it does not answer."""
        metrics = fetch_metrics(self.member.metrics_address, timeout_seconds)
        return bool(metrics.get("serving")) if metrics else None

    def wait_for_role(self) -> None:
        def has_role() -> bool:
            self.check_is_running()
            metrics = fetch_metrics(self.member.metrics_address)
            return bool(metrics.get("serving") or metrics.get("following"))

        wait_until(has_role, START_TIMEOUT_SECONDS, f"{self.member.name} to lead or follow")


def create_roofline_server(plan: Plan, member: Member, host_directory: Path) -> Server:
    directory = host_directory / f"{member.name}-roofline"
    command = [f"{plan.settings.tools_directory}/roofline", "serve", f"--directory={directory}"]
    command += [f"--listen={member.roofline_address}", f"--member-index={member.member_index}"]
    if member.member_index == 0:
        command += [f"--followers={peer.roofline_address}" for peer in plan.groups[member.store_index][1:]]
    return Server(directory, command)
