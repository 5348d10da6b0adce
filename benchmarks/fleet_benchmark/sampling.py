"""Reads the counters of this machine, of its processes and of its members."""

import contextlib
import os
import time
import urllib.request
from collections import Counter
from pathlib import Path

Counters = dict[str, float]

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
METRICS_TIMEOUT_SECONDS = 2
# A proxy of the environment must not get requests for this host.
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def sample_cpus() -> Counters:
    """Returns the seconds in each state, of the CPUs on which this process may run."""
    names = {f"cpu{cpu}" for cpu in os.sched_getaffinity(0)}
    rows = [row for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in names]
    return {
        state: sum(int(row[column]) for row in rows) / TICKS_PER_SECOND
        for column, state in enumerate(CPU_STATES, 1)
    }


def read_stat_fields(process_id: int) -> list[str]:
    """The first is the state, which is field 3 of proc_pid_stat(5)."""
    return Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()


def sample_process(process_id: int) -> Counters:
    """Returns no counters if it has exited. The scheduler's counters exclude threads that have ended."""
    try:
        fields = read_stat_fields(process_id)
        device_bytes = dict(map(str.split, Path(f"/proc/{process_id}/io").read_text().splitlines()))
    except OSError:
        return {}
    runnable_ns = 0
    for path in Path(f"/proc/{process_id}/task").glob("*/schedstat"):
        with contextlib.suppress(OSError):
            runnable_ns += int(path.read_text().split()[1])
    return {
        "user_seconds": int(fields[11]) / TICKS_PER_SECOND,
        "system_seconds": int(fields[12]) / TICKS_PER_SECOND,
        "runnable_seconds": runnable_ns / 1e9,
        "device_read_bytes": int(device_bytes["read_bytes:"]),
        "device_written_bytes": int(device_bytes["write_bytes:"]),
    }


def list_children(process_id: int) -> list[int]:
    children = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if int(read_stat_fields(int(path.name))[1]) == process_id:
                children.append(int(path.name))
    return children


def fetch_metrics(address: str, timeout_seconds: float = METRICS_TIMEOUT_SECONDS) -> Counters:
    """Returns them without the prefix xalog_ and the buckets, or none if the member does not answer."""
    try:
        with HTTP_CLIENT.open(f"http://{address}/metrics", timeout=timeout_seconds) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    pairs = (line.rsplit(" ", 1) for line in lines if line.startswith("xalog_") and "_bucket{" not in line)
    return {name.removeprefix("xalog_"): float(value) for name, value in pairs}


def subtract_counters(end: Counters, start: Counters) -> Counters:
    """Omits what has not grown."""
    return {name: value - start.get(name, 0) for name, value in end.items() if value > start.get(name, 0)}


def add_counters(samples: list[Counters]) -> Counters:
    total: Counter[str] = Counter()
    for sample in samples:
        total.update(sample)
    return dict(total)
