"""What one run does, and where each process runs. Every host reads the same plan file."""

import dataclasses
import ipaddress
import json
import subprocess
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

PORTS_PER_MEMBER = 3
HOST_ROLES = ("server", "client", "both")


class BenchmarkError(Exception):
    """Its message is for the user, and needs no stack trace."""


@dataclass(frozen=True)
class Settings:
    """Each field is the option of the same name in command_line.py."""

    xalog: str
    jar: str
    tools_directory: str
    data_directory: str
    first_port: int
    stores: int
    replicas: int
    jvms: int
    threads: int
    rows: int
    round_trip_ms: float
    equal_delay: bool
    relay_threads: int
    postgresql: bool
    two_phase: bool
    reads: bool
    zipf: float
    hot_sailing: float
    rate: int
    startup_seconds: int
    warmup: int
    duration: int
    fault: str | None
    fault_start: int
    fault_seconds: int
    pause_ms: int
    pause_period_ms: int
    roofline_seconds: int
    roofline_without_confirmation: bool
    serve_options: list[str]
    benchmark_options: list[str]


@dataclass(frozen=True)
class Host:
    address: str
    zone: str
    role: str


@dataclass(frozen=True)
class Member:
    store_index: int
    # 0 creates the store, and is its first leader.
    member_index: int
    host: Host
    port: int

    @property
    def name(self) -> str:
        return f"store{self.store_index}-{self.member_index}"

    @property
    def address(self) -> str:
        return f"{self.host.address}:{self.port}"

    @property
    def metrics_address(self) -> str:
        return f"127.0.0.1:{self.port + 1}"

    @property
    def roofline_address(self) -> str:
        return f"{self.host.address}:{self.port + 2}"


class Plan:
    def __init__(self, path: Path) -> None:
        document = json.loads(path.read_text())
        self.path = path.resolve()
        self.name = path.stem
        self.settings = Settings(**document["settings"])
        self.hosts = [Host(**host) for host in document["hosts"]]
        self.client_hosts = [host for host in self.hosts if host.role != "server"][: self.settings.jvms]
        server_hosts = [host for host in self.hosts if host.role != "client"]
        self.server_zones = list(dict.fromkeys(host.zone for host in server_hosts))
        self.groups = place_members(self.settings, server_hosts, self.server_zones)
        self.tls_directory = self.path.with_suffix(".tls")
        self.results_directory = self.path.parent / "results"

    def find_host(self, address: str) -> Host:
        for host in self.hosts:
            if host.address == address:
                return host
        raise BenchmarkError(f"--host is {address}, which {self.path} does not list")

    def list_members(self, host: Host) -> list[Member]:
        return [member for group in self.groups for member in group if member.host == host]

    def list_jvm_indexes(self, host: Host) -> range:
        """Matches the division of --jvms among --machines in the JTA benchmark."""
        if host not in self.client_hosts:
            return range(0)
        return range(self.client_hosts.index(host), self.settings.jvms, len(self.client_hosts))

    def find_results(self, kind: str) -> list[Path]:
        """The files may be in any subdirectory. Of several copies, one is returned."""
        paths = {path.name: path for path in sorted(self.results_directory.rglob(f"{self.name}.{kind}.*"))}
        return list(paths.values())


def place_members(settings: Settings, hosts: list[Host], zones: list[str]) -> list[list[Member]]:
    """Spreads the first leaders evenly over the zones and hosts, and then the followers."""
    groups: list[list[Member]] = [[] for _ in range(settings.stores)]
    member_counts: Counter[Host] = Counter()
    for member_index in range(settings.replicas):
        for store_index, group in enumerate(groups):
            zone = zones[(store_index + member_index) % len(zones)]
            used_hosts = {member.host for member in group}
            host = min(
                (host for host in hosts if host.zone == zone),
                key=lambda host: (host in used_hosts, member_counts[host]),
            )
            port = settings.first_port + PORTS_PER_MEMBER * member_counts.total()
            member_counts[host] += 1
            group.append(Member(store_index, member_index, host, port))
    return groups


def read_hosts(path: Path) -> list[Host]:
    hosts: dict[str, Host] = {}
    for number, line in enumerate(path.read_text(encoding="utf-8-sig").splitlines(), 1):
        fields = line.partition("#")[0].split()
        if not fields:
            continue
        if len(fields) != 3 or fields[2] not in HOST_ROLES:
            raise BenchmarkError(f"{path}:{number}: expected ADDRESS ZONE {'|'.join(HOST_ROLES)}")
        if fields[0] in hosts:
            raise BenchmarkError(f"{path}:{number}: {fields[0]} is listed twice")
        hosts[fields[0]] = Host(*fields)
    for role in ("server", "client"):
        if not any(host.role in (role, "both") for host in hosts.values()):
            raise BenchmarkError(f"{path} has no host with the role {role} or both")
    return list(hosts.values())


def write_plan(path: Path, settings: Settings, hosts: list[Host]) -> Plan:
    path.parent.mkdir(parents=True, exist_ok=True)
    document = {"settings": dataclasses.asdict(settings), "hosts": list(map(dataclasses.asdict, hosts))}
    path.write_text(json.dumps(document, indent=1) + "\n")
    plan = Plan(path)
    if plan.find_results("*"):
        raise BenchmarkError(f"{plan.results_directory} has results of an earlier plan named {plan.name}")
    create_certificates(plan)
    return plan


def format_alternative_name(address: str) -> str:
    try:
        return f"IP:{ipaddress.ip_address(address)}"
    except ValueError:
        return f"DNS:{address}"


def create_certificates(plan: Plan) -> None:
    plan.tls_directory.mkdir(exist_ok=True)
    names = ",".join(format_alternative_name(host.address) for host in plan.hosts)
    request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj"
    for command in (
        f"{request} /CN=ca -keyout ca.key -out ca.pem",
        f"{request} /CN=xalog/OU=xalog-peer/OU=xalog-operator -keyout key.pem -out certificate.pem"
        f" -CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE -addext subjectAltName={names}",
    ):
        subprocess.run(command.split(), cwd=plan.tls_directory, check=True, capture_output=True)
