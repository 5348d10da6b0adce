"""The faults of --fault. Each host applies its own part, by the clock."""

import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from .plan import Plan
from .sampling import sleep_until
from .servers import XalogServer

LEADER_QUERY_TIMEOUT_SECONDS = 1


@dataclass
class Fault:
    plan: Plan
    servers: list[XalogServer]
    start_time: float
    end_time: float

    def list_zone_servers(self, zone: str) -> list[XalogServer]:
        return [server for server in self.servers if server.member.host.zone == zone]


def restart_servers(servers: list[XalogServer], number: signal.Signals, deletes_data: bool = False) -> None:
    for server in servers:
        server.send_signal(number)
    for server in servers:
        server.wait_for_exit()
        if deletes_data:
            server.delete_data()
        server.start_process()


def lose_zone(fault: Fault, deletes_data: bool) -> list[str]:
    """SIGSTOP closes no connection, like the loss of a machine. The zone's JVMs continue."""
    servers = fault.list_zone_servers(fault.plan.server_zones[0])
    for server in servers:
        server.send_signal(signal.SIGSTOP)
    sleep_until(fault.end_time)
    restart_servers(servers, signal.SIGKILL, deletes_data)
    return []


def restart_zones(fault: Fault) -> list[str]:
    zones = fault.plan.server_zones
    for index, zone in enumerate(zones):
        sleep_until(fault.start_time + (fault.end_time - fault.start_time) * index / len(zones))
        restart_servers(fault.list_zone_servers(zone), signal.SIGTERM)
    return []


def pause_repeatedly(fault: Fault, server: XalogServer, first_pause_time: float) -> list[str]:
    """Reports when the server, if it was the leader, was first seen to be none."""
    settings = fault.plan.settings
    was_leader = server.is_leader(LEADER_QUERY_TIMEOUT_SECONDS)
    events = [f"{server.member.name} still led at the end of its pauses"] if was_leader else []
    pause_time = first_pause_time
    while pause_time < fault.end_time:
        sleep_until(pause_time)
        server.send_signal(signal.SIGSTOP)
        sleep_until(pause_time + settings.pause_ms / 1000)
        server.send_signal(signal.SIGCONT)
        pause_time += settings.pause_period_ms / 1000
        if was_leader and server.is_leader((settings.pause_period_ms - settings.pause_ms) / 1000) is False:
            was_leader = False
            events = [f"{server.member.name} was replaced within {time.time() - fault.start_time:.1f} s"]
    return events


def pause_leader(fault: Fault) -> list[str]:
    for server in fault.servers:
        if server.member.store_index == 0 and server.is_leader(LEADER_QUERY_TIMEOUT_SECONDS):
            return pause_repeatedly(fault, server, fault.start_time)
    return []


def pause_group(fault: Fault) -> list[str]:
    """The members pause in turn, so that none is a better leader than another."""
    settings = fault.plan.settings
    offset_seconds = settings.pause_period_ms / 1000 / settings.replicas

    def pause_member(server: XalogServer) -> list[str]:
        return pause_repeatedly(fault, server, fault.start_time + server.member.member_index * offset_seconds)

    servers = [server for server in fault.servers if server.member.store_index == 0]
    with ThreadPoolExecutor(settings.replicas) as executor:
        return [event for events in executor.map(pause_member, servers) for event in events]


# Each runs from the fault's start, and returns lines for the report.
FAULTS: dict[str, Callable[[Fault], list[str]]] = {
    # The JVMs generate it.
    "burst": lambda _: [],
    "zone-loss": lambda fault: lose_zone(fault, deletes_data=False),
    "zone-replacement": lambda fault: lose_zone(fault, deletes_data=True),
    "rolling-restart": restart_zones,
    "leader-pauses": pause_leader,
    "group-pauses": pause_group,
}
