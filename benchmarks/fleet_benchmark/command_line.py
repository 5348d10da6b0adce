"""The commands of benchmarks/fleet, and their options."""

import argparse
import contextlib
import dataclasses
import os
import shlex
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from .faults import FAULTS
from .network import list_local_hosts
from .plan import PORTS_PER_MEMBER, BenchmarkError, Plan, Settings, read_hosts, write_plan
from .report import format_comparison, format_run
from .results import Results
from .runner import LocalRunner, RemoteRunner, run_postgresql
from .steps import MIN_STORE_COUNT, STEP_NAMES, TIMED_STEPS, UNTIMED_STEPS, HostSteps

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
CARGO_BUILD = "cargo build --quiet --locked --release --package"
# By option: the default path, and the command that builds it.
PROGRAMS = {
    "xalog": ("target/release/xalog", f"{CARGO_BUILD} xalog"),
    "tools_directory": ("target/release", f"{CARGO_BUILD} xalog-benchmark-tools"),
    "jar": (
        "clients/java/benchmark/target/xalog-benchmark.jar",
        "mvn --batch-mode --quiet -f clients/java/pom.xml -pl benchmark -am -DskipTests package",
    ),
}
MIN_VALUES = {
    **dict.fromkeys(("jvms", "threads", "duration", "relay_threads", "fault_start", "fault_seconds"), 1),
    **dict.fromkeys(("round_trip_ms", "rate", "warmup", "roofline_seconds", "zipf"), 0),
    **{"startup_seconds": 1, "stores": MIN_STORE_COUNT, "first_port": 1, "pause_ms": 1},
}
MAX_PORT = 65535


def add_settings(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("programs").add_argument
    add("--xalog", help="the server's binary (default: a release build of this checkout)")
    add("--jar", help="xalog-benchmark.jar, with its lib/ beside it (default: a build of this checkout)")
    add("--tools-directory", help="has roofline and delay-relay (default: a release build of this checkout)")
    add("--no-build", action="store_true", help="use the checkout's builds as they are")
    add("--serve-option", dest="serve_options", action="append", default=[], metavar="--NAME=VALUE",
        help="for xalog serve; {zone} becomes the member's zone")  # fmt: skip

    def add_number(name: str, default: float, text: str) -> None:
        add(name, type=type(default), default=default, metavar="N", help=f"{text} (default: {default})")

    add = parser.add_argument_group("fleet").add_argument
    add_number("--stores", 4, "groups, of which a booking uses 2 to 4")
    add("--replicas", type=int, choices=(3, 5), default=3, help="members of a group (default: 3)")
    add_number("--jvms", 9, "JVMs with Narayana, which are spread over the zones")
    add_number("--threads", 64, "threads in each JVM")
    add_number("--rows", 250_000, "preloaded rows in each store")
    add("--data-directory", default="/var/tmp", help="on each host's disk (default: /var/tmp)")
    add_number("--first-port", 7420, f"each member has {PORTS_PER_MEMBER} ports from here on")
    add("--postgresql", action="store_true", help="primaries with two standbys instead of xalog, on this"
        " machine and without any delay; POSTGRES_BIN_DIRECTORY selects the release")  # fmt: skip

    add = parser.add_argument_group("network of one machine").add_argument
    add_number("--round-trip-ms", 1.0, "between zones; links within a zone have no delay")
    add("--equal-delay", action="store_true", help="every link has that round trip")
    add_number("--relay-threads", max(1, len(os.sched_getaffinity(0)) // 4), "threads of the delay relay")

    add = parser.add_argument_group("workload").add_argument
    add("--two-phase", action="store_true", help="Narayana commits one resource for each store")
    add("--reads", action="store_true", help="a booking reads its rows before it writes them")
    add_number("--zipf", 0.7, "skew of the rows; 0 is uniform")
    add_number("--hot-sailing", 0.0, "share of the bookings that take a slot of one sailing")
    add_number("--rate", 0, "bookings a second in an open loop; 0 saturates the fleet")
    add_number("--startup-seconds", 5, "time for the clients to start; raise it on a busy machine")
    add_number("--warmup", 20, "seconds before the measurement")
    add_number("--duration", 60, "seconds of measurement")
    add_number("--roofline-seconds", 10, "seconds of the roofline program; 0 skips it")
    add("--roofline-without-confirmation", action="store_true",
        help="in the roofline program only leaders answer, even if a follower is nearer")  # fmt: skip

    add = parser.add_argument_group("faults").add_argument
    add("--fault", choices=FAULTS, help="see docs/benchmarking.md")
    add_number("--fault-start", 10, "second of the measurement")
    add_number("--fault-seconds", 5, "its duration")
    add_number("--pause-ms", 300, "length of each pause")
    add_number("--pause-period-ms", 1000, "time from one pause to the next")


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description="Runs the main job, audits it, and shows where its time goes."
    )
    commands = parser.add_subparsers(dest="command", required=True)
    epilog = "Other options, such as --field-updates or --kill-jvms, go to the JTA benchmark."
    hosts_help = "has a line of ADDRESS ZONE server|client|both for each host"

    run = commands.add_parser(
        "run", help="run every step and print the report", epilog=epilog, allow_abbrev=False
    )
    run.add_argument("--variant", action="append", default=[], metavar="OPTIONS",
                     help="options on top of the others; several variants run in alternation")  # fmt: skip
    run.add_argument("--rounds", type=int, default=1, help="runs of each variant (default: 1)")
    run.add_argument("--output-directory", type=Path, help="keeps the plans, results and logs")
    run.add_argument("--hosts", type=Path, help=f"{hosts_help} (default: this machine, which needs root)")
    run.add_argument("--remote-shell", default="ssh", help="reaches --hosts (default: ssh)")
    add_settings(run)

    plan = commands.add_parser("plan", help="write a plan for `step`", epilog=epilog, allow_abbrev=False)
    plan.add_argument("--plan", type=Path, required=True, help="the file to write, such as runs/steady.json")
    plan.add_argument("--hosts", type=Path, required=True, help=hosts_help)
    add_settings(plan)

    step = commands.add_parser("step", help="run one host's part of a step; start it on all hosts at once")
    step.add_argument("name", choices=STEP_NAMES)
    step.add_argument("--plan", type=Path, required=True)
    step.add_argument("--host", required=True, help="this host's address in the plan")
    step.add_argument("--start-time", type=int, help="for roofline and load: the same Unix time on all hosts")
    step.add_argument(
        "--output-directory", type=Path, help="for result files (default: results/ beside --plan)"
    )

    report = commands.add_parser("report", help="print the report of the files in results/ beside each plan")
    report.add_argument("plans", type=Path, nargs="+")
    return parser


def check_settings(settings: Settings) -> None:
    for name, min_value in MIN_VALUES.items():
        if not (value := getattr(settings, name)) >= min_value:
            raise BenchmarkError(f"--{name.replace('_', '-')} is {value}; expected at least {min_value}")
    if settings.first_port + PORTS_PER_MEMBER * settings.stores * settings.replicas > MAX_PORT:
        raise BenchmarkError(f"--first-port {settings.first_port} leaves too few ports for all members")
    if settings.fault and settings.fault_start + settings.fault_seconds >= settings.duration:
        raise BenchmarkError(
            f"--fault-start and --fault-seconds must end before --duration {settings.duration}"
        )
    if settings.fault == "burst" and not settings.rate:
        raise BenchmarkError("--fault burst needs --rate")
    if settings.pause_ms >= settings.pause_period_ms:
        raise BenchmarkError("--pause-ms must be less than --pause-period-ms")
    if settings.postgresql and (settings.fault not in (None, "burst") or settings.replicas != 3):
        raise BenchmarkError("--postgresql excludes --replicas 5, and every --fault but burst")


def create_settings(
    options: argparse.Namespace, other_options: list[str], built_programs: set[str]
) -> Settings:
    values = vars(options) | {"benchmark_options": other_options}
    for name, (default_path, _) in PROGRAMS.items():
        values[name] = str(Path(values[name] or ROOT_DIRECTORY / default_path).resolve())
    settings = Settings(**{field.name: values[field.name] for field in dataclasses.fields(Settings)})
    check_settings(settings)
    if settings.postgresql and options.hosts:
        raise BenchmarkError("--postgresql excludes --hosts")
    for name, (_, command) in PROGRAMS.items():
        if not (getattr(options, name) or options.no_build or name in built_programs):
            subprocess.run(command.split(), cwd=ROOT_DIRECTORY, check=True, stdout=sys.stderr)
            built_programs.add(name)
        if not Path(values[name]).exists():
            raise BenchmarkError(f"--{name.replace('_', '-')} is {values[name]}, which does not exist")
    return settings


def run_plan(plan: Plan, options: argparse.Namespace) -> Results:
    with contextlib.ExitStack() as cleanup:
        if plan.settings.postgresql:
            run_postgresql(plan)
        elif options.hosts:
            RemoteRunner(plan, options.remote_shell).run_steps()
        else:
            LocalRunner(cleanup, plan).run_steps()
    return Results(plan)


def run_variants(parser: argparse.ArgumentParser, options: argparse.Namespace) -> None:
    if options.rounds < 1:
        raise BenchmarkError(f"--rounds is {options.rounds}; expected at least 1")
    built_programs: set[str] = set()
    variants = {
        variant or "default": create_settings(
            *parser.parse_known_args([*sys.argv[1:], *shlex.split(variant)]), built_programs
        )
        for variant in options.variant or [""]
    }
    results: dict[str, list[Results]] = {label: [] for label in variants}
    hosts = read_hosts(options.hosts) if options.hosts else None
    directory = options.output_directory or Path(tempfile.mkdtemp(prefix="xalog-fleet-"))
    print(f"the plans, results and logs are in {directory}", file=sys.stderr)
    for round_number in range(1, options.rounds + 1):
        for variant_number, (label, settings) in enumerate(variants.items(), 1):
            # The name is also that of the data directories, which concurrent commands must not share.
            path = directory / f"{os.getpid()}-variant{variant_number}-round{round_number}.json"
            plan = write_plan(path, settings, hosts or list_local_hosts(settings))
            results[label].append(run_plan(plan, options))
            print(format_run(results[label][-1], f"{label}, round {round_number}"), flush=True)
    if options.rounds * len(variants) > 1:
        print(format_comparison(results))


def run_step(options: argparse.Namespace) -> None:
    plan = Plan(options.plan)
    steps = HostSteps(plan, plan.find_host(options.host), options.output_directory or plan.results_directory)
    if options.name in UNTIMED_STEPS:
        UNTIMED_STEPS[options.name](steps)
    elif options.start_time is None:
        raise BenchmarkError(f"the step {options.name} needs --start-time")
    else:
        TIMED_STEPS[options.name](steps, options.start_time)


def print_reports(paths: list[Path]) -> None:
    results = {path.stem: [Results(Plan(path))] for path in paths}
    for label, runs in results.items():
        print(format_run(runs[0], label))
    if len(results) > 1:
        print(format_comparison(results))


def main() -> None:
    # So that the servers are stopped.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = create_parser()
    options, other_options = parser.parse_known_args()
    try:
        if options.command == "run":
            run_variants(parser, options)
        elif options.command == "plan":
            write_plan(
                options.plan, create_settings(options, other_options, set()), read_hosts(options.hosts)
            )
        elif options.command == "step":
            run_step(parser.parse_args())
        else:
            print_reports(parser.parse_args().plans)
    except subprocess.CalledProcessError as error:
        details = (error.stderr or b"").decode(errors="replace")
        sys.exit(f"error: {shlex.join(map(str, error.cmd[:3]))} exited with {error.returncode}\n{details}")
    except (BenchmarkError, OSError) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit("interrupted")
