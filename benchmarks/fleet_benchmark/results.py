"""Reads the result files of one run, and computes its figures."""

import gzip
import itertools
import json
import math
import statistics
from collections import Counter
from dataclasses import dataclass
from typing import Any

from .plan import BenchmarkError, Plan
from .sampling import Counters

# The p99 of a second is normal up to this multiple of the median before the fault.
MAX_NORMAL_P99_RATIO = 2
# Recovery needs this many normal seconds in a row, or all that remain.
RECOVERED_SECONDS = 3


@dataclass
class Figures:
    bookings_per_second: float
    p50_ms: float
    p99_ms: float
    # The CPU time for each booking.
    client_cpu_us: float
    server_cpu_us: float


def get_cpu_seconds(sample: Counters) -> float:
    return sample.get("user_seconds", 0) + sample.get("system_seconds", 0)


def compute_cpu_us(samples: list[Counters], booking_count: float) -> float:
    return 1e6 * sum(map(get_cpu_seconds, samples)) / max(1, booking_count)


def compute_roofline(hosts: list[dict[str, Any]]) -> Figures:
    loads = [load for host in hosts for load in host["loads"]]
    histogram: Counter[int] = Counter()
    for load in loads:
        histogram.update(dict(load["latency_us"]))
    totals = dict(
        zip(sorted(histogram), itertools.accumulate(histogram[key] for key in sorted(histogram)), strict=True)
    )
    p50_us, p99_us = (
        next((value for value, total in totals.items() if total >= share * histogram.total()), math.nan)
        for share in (0.5, 0.99)
    )
    commit_count = sum(load["commit_count"] for load in loads)
    return Figures(
        commit_count / hosts[0]["seconds"],
        p50_us / 1e3,
        p99_us / 1e3,
        compute_cpu_us([client for host in hosts for client in host["clients"]], commit_count),
        compute_cpu_us([server for host in hosts for server in host["servers"].values()], commit_count),
    )


def find_recovery_seconds(p99_ms: list[float], normal_ms: float) -> int | None:
    """Returns the index from which p99 is normal. A second without a commit has a p99 of 0."""
    is_normal = [0 < value <= MAX_NORMAL_P99_RATIO * normal_ms for value in p99_ms]
    return next((index for index in range(len(p99_ms)) if all(is_normal[index:][:RECOVERED_SECONDS])), None)


class Results:
    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        audits = self.read_documents("audit")
        if not audits:
            raise BenchmarkError(f"{plan.results_directory} has no result of the step audit for {plan.name}")
        self.summary: dict[str, Any] = audits[0]["results"]
        # Without the last line, which repeats the summary.
        self.detail_lines: list[str] = audits[0]["text"].splitlines()[:-1]
        self.hosts = self.read_documents("samples")
        if not plan.settings.postgresql and len(self.hosts) != len(plan.hosts):
            raise BenchmarkError(
                f"{plan.results_directory} has the samples of {len(self.hosts)} of {len(plan.hosts)} hosts"
            )
        self.servers: dict[str, Counters] = {
            name: sample for host in self.hosts for name, sample in host["servers"].items()
        }
        self.relay: Counters | None = next(iter(self.read_documents("relay")), None)
        documents = sorted(self.read_documents("roofline"), key=lambda host: host["start_time"])
        runs = itertools.groupby(documents, lambda host: host["start_time"])
        self.rooflines = [compute_roofline(list(hosts)) for _, hosts in runs]
        self.figures = self.compute_figures()

    def read_documents(self, kind: str) -> list[Any]:
        return [json.loads(gzip.decompress(path.read_bytes())) for path in self.plan.find_results(kind)]

    def compute_figures(self) -> Figures:
        rate, client_cpu_us = self.summary["bookings_per_second"], self.summary["jvm_cpu_micros"]
        if self.plan.settings.postgresql:
            server_cpu_us = self.summary["cpu_micros"] - client_cpu_us
        else:
            server_cpu_us = compute_cpu_us(list(self.servers.values()), rate * self.hosts[0]["seconds"])
        return Figures(
            rate, self.summary["p50_millis"], self.summary["p99_millis"], client_cpu_us, server_cpu_us
        )

    def list_p99_ms(self) -> list[float]:
        """Of the bookings that committed in each second."""
        line = next(line for line in self.detail_lines if line.startswith("p99 in each second"))
        return list(map(float, line.partition(":")[2].split()))

    def compute_normal_p99_ms(self) -> float:
        return statistics.median(self.list_p99_ms()[: self.plan.settings.fault_start])
