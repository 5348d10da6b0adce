"""Formats results as Markdown."""

import dataclasses
import math
from collections import Counter
from collections.abc import Callable, Iterable, Sequence

from .plan import Member
from .results import MAX_NORMAL_P99_RATIO, Figures, Results, find_recovery_seconds, get_cpu_seconds
from .sampling import Counters, add_counters
from .servers import is_store_traced

SLOWEST_LEADER_COUNT = 3
PHASE_METRIC = "slow_request_phase_seconds_total"
PHASE_LABELS = {
    "replication": "waiting for followers",
    "sync": "its own sync",
    "read": "disk reads",
    "lock": "waiting for locks",
    "queue": "waiting for admission",
    "other": "computing or waiting for a core",
}
CPU_STATE_LABELS = {
    "computing": ("user", "nice"),
    "system calls, which send and write": ("system",),
    "network and disk interrupts": ("irq", "softirq"),
    "stolen": ("steal",),
    "idle with disk I/O": ("iowait",),
    "idle": ("idle",),
}
EVENT_METRICS = ("cleaned_segments", "elections", "slow_leader_transfers")


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.1f}" if value >= 10 else f"{value:.2f}"


def format_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    lines = [f"| {' | '.join(row)} |" for row in (header, *rows)]
    return "\n".join([lines[0], "|---" * len(header) + "|", *lines[1:]])


def format_shares(values: Counters) -> str:
    total = sum(values.values())
    return ", ".join(f"{name} {value / total:.0%}" for name, value in values.items() if value > total / 200)


def divide(dividend: float, divisor: float) -> float:
    return dividend / divisor if divisor else math.nan


def sum_metrics(sample: Counters, prefix: str) -> float:
    return sum(value for name, value in sample.items() if name.startswith(prefix))


def compute_mean_ms(sample: Counters, histogram: str) -> float:
    return 1e3 * sum_metrics(sample, f"{histogram}_sum") / max(1, sum_metrics(sample, f"{histogram}_count"))


def compute_stolen_percent(cpus: Counters) -> float:
    return 100 * cpus.get("steal", 0) / sum(cpus.values())


def describe_run(results: Results) -> str:
    settings = results.plan.settings
    parts = [
        f"{settings.stores} {'PostgreSQL ' * settings.postgresql}groups of {settings.replicas} with TLS",
        f"{settings.jvms} JVMs of {settings.threads} threads",
        "two phases" if settings.two_phase or settings.postgresql else "one phase",
        "reading first" * settings.reads,
        f"Zipf {settings.zipf:g}",
        f"one sailing in {settings.hot_sailing:.0%} of the bookings" * bool(settings.hot_sailing),
        f"{settings.rate:,}/s" if settings.rate else "saturated",
        f"{settings.duration} s after a warm-up of {settings.warmup} s",
        " ".join(settings.benchmark_options + settings.serve_options),
    ]
    if results.relay:
        links = "on every link" if settings.equal_delay else "between zones"
        parts.append(f"a round trip of {settings.round_trip_ms:g} ms {links}")
    summary = results.summary
    return (
        f"{', '.join(filter(None, parts))}. An idle sync took {summary['sync_micros']} µs. The audit of"
        f" {summary['audited_count']:,} bookings passed. With the warm-up,"
        f" {summary['aborted_count']:,} aborted and {summary['missed_count']:,} never started, and a"
        f" booking took {summary['attempts_per_booking']:.2f} attempts."
    )


def format_figures(results: Results) -> str:
    def list_values(figures: Figures) -> list[float]:
        return [*dataclasses.astuple(figures), figures.client_cpu_us + figures.server_cpu_us]

    rows = {"PostgreSQL" if results.plan.settings.postgresql else "xalog": list_values(results.figures)}
    for number, roofline in enumerate(results.rooflines, 1):
        suffix = f", run {number}" * (len(results.rooflines) > 1)
        rows[f"Roofline{suffix}"] = list_values(roofline)
        rows[f"Ratio{suffix}"] = list(map(divide, list_values(results.figures), list_values(roofline)))
    header = ("", "Bookings/s", "p50, ms", "p99, ms", "Client CPU, µs", "Server CPU, µs", "All CPU, µs")
    return format_table(header, ([name, *map(format_number, values)] for name, values in rows.items()))


def list_members(results: Results, is_leader: bool) -> list[tuple[Member, Counters]]:
    """By their role at the end of the measurement."""
    members = (member for group in results.plan.groups for member in group if member.name in results.servers)
    pairs = ((member, results.servers[member.name]) for member in members)
    return [(member, sample) for member, sample in pairs if bool(sample["is_leader"]) == is_leader]


def format_spread(results: Results) -> str:
    seconds = results.hosts[0]["seconds"]
    leaders, followers = ([pair[1] for pair in list_members(results, role)] for role in (True, False))
    jvms = [sample for host in results.hosts for sample in host["clients"] if sample]

    def list_rates(samples: list[Counters], name: str, unit: float = 1) -> list[float]:
        return [sample.get(name, 0) / seconds / unit for sample in samples]

    def list_cores(samples: list[Counters]) -> list[float]:
        return [get_cpu_seconds(sample) / seconds for sample in samples]

    rows = {
        "A leader's mean request, ms": [
            compute_mean_ms(item, "request_duration_seconds") for item in leaders
        ],
        "Its mean sync, ms": [compute_mean_ms(sample, "sync_duration_seconds") for sample in leaders],
        "Its committed branches/s": list_rates(leaders, "committed_branches_total"),
        "Its syncs/s": list_rates(leaders, "sync_duration_seconds_count"),
        "Its lock waits/s": list_rates(leaders, "lock_waits_total"),
        "Its lock conflicts/s": list_rates(leaders, "lock_conflicts_total"),
        "Its device writes, MB/s": list_rates(leaders, "device_written_bytes", 1e6),
        "Its device reads, MB/s": list_rates(leaders, "device_read_bytes", 1e6),
        "Its cores": list_cores(leaders),
        "Its threads waiting for a core": list_rates(leaders, "runnable_seconds"),
        "A follower's cores": list_cores(followers),
        "A JVM's cores": list_cores(jvms),
        "A JVM's threads waiting for a core": list_rates(jvms, "runnable_seconds"),
        "A host's stolen CPU time, %": [compute_stolen_percent(host["cpus"]) for host in results.hosts],
    }
    return format_table(
        ("", "Median", "90%", "Last"),
        (
            [
                name,
                *(
                    format_number(sorted(values)[math.ceil(share * len(values)) - 1])
                    for share in (0.5, 0.9, 1)
                ),
            ]
            for name, values in rows.items()
            if values
        ),
    )


def format_time_shares(results: Results) -> str:
    rows = []
    for is_traced, label in (True, "A request on a leader"), (False, "A request in the slow-request log"):
        pairs = list_members(results, is_leader=True)
        total = add_counters(
            [item for member, item in pairs if is_store_traced(member.store_index) == is_traced]
        )
        phases = {
            text: total.get(f'{PHASE_METRIC}{{phase="{name}"}}', 0) for name, text in PHASE_LABELS.items()
        }
        if any(phases.values()):
            share = total["slow_requests_total"] / sum_metrics(total, "request_duration_seconds_count")
            rows.append([label + f" ({share:.2%} of all)" * (not is_traced), format_shares(phases)])
    for role, label in (
        ("server", "The servers' cores"),
        ("client", "The clients' cores"),
        ("both", "The cores"),
    ):
        hosts = [host for host in results.hosts if results.plan.find_host(host["address"]).role == role]
        if hosts:
            cpus = add_counters([host["cpus"] for host in hosts])
            states = {
                text: sum(cpus.get(name, 0) for name in names) for text, names in CPU_STATE_LABELS.items()
            }
            rows.append([label, format_shares(states)])
    return format_table(("Shares", ""), rows)


def describe_slowest_leaders(results: Results) -> str:
    cpus = {host["address"]: host["cpus"] for host in results.hosts}
    leaders = list_members(results, is_leader=True)
    leaders.sort(key=lambda pair: -compute_mean_ms(pair[1], "request_duration_seconds"))
    seconds = results.hosts[0]["seconds"]
    rows = (
        [
            f"{member.name} on {member.host.address}",
            format_number(compute_mean_ms(sample, "request_duration_seconds")),
            format_number(compute_mean_ms(sample, "sync_duration_seconds")),
            *(
                format_number(sample.get(name, 0) / seconds)
                for name in ("committed_branches_total", "lock_waits_total", "runnable_seconds")
            ),
            format_number(compute_stolen_percent(cpus[member.host.address])),
        ]
        for member, sample in leaders[:SLOWEST_LEADER_COUNT]
    )
    header = ("Slowest leaders", "Request, ms", "Sync, ms", "Branches/s", "Lock waits/s")
    return format_table((*header, "Threads waiting for a core", "Stolen, %"), rows)


def describe_recovery(results: Results) -> list[str]:
    settings = results.plan.settings
    normal_ms, p99_ms = results.compute_normal_p99_ms(), results.list_p99_ms()
    end_second = settings.fault_start + settings.fault_seconds
    lines = [
        f"{settings.fault} lasted from second {settings.fault_start} to {end_second}. Before it, p99 was"
        f" {format_number(normal_ms)} ms; up to {MAX_NORMAL_P99_RATIO} times that is normal."
    ]
    for event, values in ("start", p99_ms[settings.fault_start : end_second]), ("end", p99_ms[end_second:]):
        seconds = find_recovery_seconds(values, normal_ms)
        outcome = (
            f"did not get normal in {len(values)} s" if seconds is None else f"was normal after {seconds} s"
        )
        lines.append(f"From its {event}, p99 reached {format_number(max(values))} ms, and {outcome}.")
    return lines + [f"{event}." for host in results.hosts for event in host["events"]]


def list_observations(results: Results) -> list[str]:
    settings, summary = results.plan.settings, results.summary
    lines = [f"The longest time without a commit on some store was {summary['longest_gap_millis']} ms."]
    if settings.rate:
        lines.append(
            f"Bookings without a hot row had a p99 of {format_number(summary['cold_p99_millis'])} ms."
        )
    if settings.fault:
        lines += describe_recovery(results)
    if results.servers:
        total = add_counters(list(results.servers.values()))
        counts = (f"{name.replace('_', ' ')} {total.get(f'{name}_total', 0):.0f}" for name in EVENT_METRICS)
        zones = Counter(member.host.zone for member, _ in list_members(results, is_leader=True))
        leaders = ", ".join(f"{zones[zone]} in {zone}" for zone in results.plan.server_zones)
        lines.append(f"Counts: {', '.join(counts)}. Leaders at the end: {leaders}.")
    if relay := results.relay:
        lines.append(
            f"The relay took {get_cpu_seconds(relay) / settings.duration:.2f} cores, not counted above,"
            f" for {relay['packet_count'] / settings.duration:,.0f} packets/s. They were late by"
            f" {relay['p50_late_us']} µs at p50, and {relay['p99_late_us']} µs at p99."
        )
    return lines


def format_run(results: Results, label: str) -> str:
    sections = [f"## {label}", describe_run(results), format_figures(results)]
    if results.hosts:
        sections += [format_spread(results), format_time_shares(results), describe_slowest_leaders(results)]
    sections.append("\n".join(f"- {line}" for line in list_observations(results)))
    sections.append("\n".join(["```", *results.detail_lines, "```"]))
    return "\n\n".join(sections) + "\n"


def count_round_trips(variants: dict[str, list[Results]]) -> list[str]:
    """Compares variants that differ only in --round-trip-ms, by the growth of their best p50."""
    lines = []
    for label, runs in variants.items():
        settings = runs[0].plan.settings
        for other_runs in variants.values():
            other_settings = other_runs[0].plan.settings
            added_ms = settings.round_trip_ms - other_settings.round_trip_ms
            if (
                added_ms > 0
                and dataclasses.replace(other_settings, round_trip_ms=settings.round_trip_ms) == settings
            ):
                p50_ms, other_p50_ms = (
                    min(run.figures.p50_ms for run in item) for item in (runs, other_runs)
                )
                unit = "round trips" if settings.equal_delay else "round trips between zones"
                lines.append(
                    f"- {label}: {(p50_ms - other_p50_ms) / added_ms:.2f} {unit},"
                    f" against the variant with {other_settings.round_trip_ms:g} ms."
                )
    return lines


def format_comparison(variants: dict[str, list[Results]]) -> str:
    """Each cell has the runs in their order."""
    columns: dict[str, Callable[[Results], float | None]] = {
        "Bookings/s": lambda run: run.figures.bookings_per_second,
        "p50, ms": lambda run: run.figures.p50_ms,
        "p99, ms": lambda run: run.figures.p99_ms,
        "p99 without a hot row": lambda run: (
            run.summary["cold_p99_millis"] if run.plan.settings.rate else None
        ),
        "CPU, µs": lambda run: run.figures.client_cpu_us + run.figures.server_cpu_us,
        "Failed": lambda run: run.summary["aborted_count"] + run.summary["missed_count"],
        "Roofline p50": lambda run: run.rooflines[0].p50_ms if run.rooflines else None,
        "Roofline p99": lambda run: run.rooflines[0].p99_ms if run.rooflines else None,
    }

    def format_cell(values: Iterable[float | None]) -> str:
        return "; ".join(
            f"{value:,}" if isinstance(value, int) else format_number(value)
            for value in values
            if value is not None
        )

    rows = (
        [label, *(format_cell(map(column, runs)) for column in columns.values())]
        for label, runs in variants.items()
    )
    return "\n".join(
        ["## Comparison", "", format_table(("", *columns), rows), "", *count_round_trips(variants)]
    )
