"""Command lines of the JTA benchmark. They must also work with the jar of a release, as the control."""

from .plan import Member, Plan, Settings

# Those of docs/java-client.md, and a heap that lets many JVMs share a host.
JVM_OPTIONS = ("-XX:+UseSerialGC", "-Xmn128m", "-XX:MaxTenuringThreshold=1", "-Xmx1g")
# The cleaner then runs from the start, as in a store that has been in use.
DEAD_DATA_PERCENT = 40
BURST_FACTOR = 3


def build_workload_command(settings: Settings) -> list[str]:
    backend = "xalog" if settings.two_phase else "xalog_single_resource"
    options: dict[str, object] = {
        "backend": "postgresql" if settings.postgresql else backend,
        "reads": "parallel" if settings.reads else "none",
        "rows": settings.rows,
        "dead-data": DEAD_DATA_PERCENT,
        "zipf": settings.zipf,
        "hot-sailing": settings.hot_sailing,
        "rate": settings.rate,
        "jvms": settings.jvms,
        "threads": settings.threads,
        "warmup": settings.warmup,
        "duration": settings.duration,
    }
    if settings.fault == "burst":
        options["burst-factor"] = BURST_FACTOR
        options["burst-start"] = settings.fault_start
        options["burst-seconds"] = settings.fault_seconds
    extra_names = {option.removeprefix("--").partition("=")[0] for option in settings.benchmark_options}
    return [
        *("java", "-jar", settings.jar, "--details"),
        *(f"--{name}={value}" for name, value in options.items() if name not in extra_names),
        *(f"--jvm-option={option}" for option in JVM_OPTIONS),
        *settings.benchmark_options,
    ]


def build_phase_command(plan: Plan, phase: str, groups: list[list[Member]]) -> list[str]:
    endpoints = ",".join("+".join(member.address for member in group) for group in groups)
    return [
        *build_workload_command(plan.settings),
        *(f"--phase={phase}", f"--endpoints={endpoints}", f"--tls-directory={plan.tls_directory}"),
        f"--machines={len(plan.client_hosts)}",
    ]
