"""Hosts on one machine. Each is a network namespace, and the delay relay joins them."""

import contextlib
import json
import os
import subprocess

from .plan import BenchmarkError, Host, Settings

ZONE_COUNT = 3
DEVICE = "fleet0"
# Few packets for a large message, as with a network card's segmentation offload.
DEVICE_MTU = 60000
DEVICE_QUEUE_LENGTH = 20000


def list_local_hosts(settings: Settings) -> list[Host]:
    """With --equal-delay, no two members of a group, and no member and JVM, share a host."""
    roles = ["server"] * settings.replicas + ["client"] if settings.equal_delay else ["both"] * ZONE_COUNT
    network = "192.0.2" if settings.round_trip_ms else "127.0.0"
    return [Host(f"{network}.{number}", f"zone{number}", role) for number, role in enumerate(roles, 1)]


def create_namespace(cleanup: contextlib.ExitStack, commands: list[str]) -> str:
    """Returns its path. A descriptor keeps it, because `ip netns` would leave mounts behind."""
    script = " && ".join(["ip link set lo up", *commands, "echo", "cat"])
    command = ["unshare", "--net", "sh", "-c", script]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout
        if not process.stdout.readline():
            raise BenchmarkError("cannot create a network namespace, which needs root and /dev/net/tun")
        descriptor = os.open(f"/proc/{process.pid}/ns/net", os.O_RDONLY)
    cleanup.callback(os.close, descriptor)
    return f"/proc/{os.getpid()}/fd/{descriptor}"


class LocalNetwork:
    """Without a delay, all hosts share one namespace and there is no relay."""

    def __init__(self, cleanup: contextlib.ExitStack, settings: Settings, hosts: list[Host]) -> None:
        self.relay: subprocess.Popen[str] | None = None
        if not settings.round_trip_ms:
            self.namespaces = dict.fromkeys(hosts, create_namespace(cleanup, []))
            return
        self.namespaces = {
            host: create_namespace(
                cleanup,
                [
                    f"ip tuntap add {DEVICE} mode tun multi_queue",
                    f"ip address add {host.address}/24 dev {DEVICE}",
                    f"ip link set {DEVICE} up mtu {DEVICE_MTU} txqueuelen {DEVICE_QUEUE_LENGTH}",
                ],
            )
            for host in hosts
        }
        # A network does not wait for a CPU. Without the privilege, nice only warns.
        command = [
            "nice",
            "--adjustment=-20",
            f"{settings.tools_directory}/delay-relay",
            f"--device={DEVICE}",
        ]
        command += [
            f"--delay-us={round(settings.round_trip_ms * 500)}",
            f"--threads={settings.relay_threads}",
        ]
        command += [f"{host.address}={path}" for host, path in self.namespaces.items()]
        self.relay = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        cleanup.enter_context(self.relay)
        self.read_relay_line()

    def build_shell_prefix(self, host: Host) -> list[str]:
        return ["nsenter", f"--net={self.namespaces[host]}", "sh", "-c"]

    def read_relay_line(self) -> str:
        assert self.relay
        assert self.relay.stdout
        if line := self.relay.stdout.readline():
            return line
        raise BenchmarkError("the delay relay has exited")

    def query_relay(self) -> dict[str, float]:
        """Returns the packets since the previous call, and how late they were."""
        assert self.relay
        print(file=self.relay.stdin, flush=True)
        return dict(json.loads(self.read_relay_line()))
