"""The addresses of a store's members, and the search for the one that leads."""

from __future__ import annotations

import math
import re
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from queue import Empty, SimpleQueue

import grpc

from xalog._errors import ConnectError, create_unavailable, extract_error
from xalog.v1 import xalog_pb2 as proto

_SEARCH_TIMEOUT = 3.0
# The next probe then opens a new connection, instead of waiting for TCP's retransmission backoff.
PROBE_TIMEOUT = 1.0
_MIN_POLL_INTERVAL = 0.005
# The poll interval is the search's duration so far divided by this, so it lengthens an outage by 5%.
_POLL_INTERVAL_DIVISOR = 20
# Longest wait for a configured address that the leader does not list, before the store is pinned.
_STORE_CHECK_TIMEOUT = 0.25


class MemberSet:
    def __init__(self, endpoint: str) -> None:
        # Never dropped, because the addresses that members report may be unreachable from here.
        self.configured_addresses = [address.strip() for address in endpoint.split("+")]
        for address in self.configured_addresses:
            match = re.fullmatch(r"(?:\[[0-9A-Fa-f:.]+\]|[\w.-]+):([0-9]+)", address)
            if not match or not 0 < int(match[1]) < 2**16:
                raise ValueError(f"endpoint {address!r} does not have the form HOST:PORT")
        self.reported_addresses: Sequence[str] = ()
        # The NOT_LEADER that names the leader of the highest epoch.
        self.leader_hint = proto.Error()
        self._has_follower = False

    def is_group(self) -> bool:
        return len(self.configured_addresses) > 1 or bool(self.reported_addresses) or self._has_follower

    def list_addresses(self) -> list[str]:
        addresses = {*self.configured_addresses, *self.reported_addresses, self.leader_hint.leader_address}
        return sorted(addresses - {""})

    def record_leader_hint(self, error: proto.Error) -> bool:
        """Returns whether error is NOT_LEADER."""
        if error.code != proto.ERROR_CODE_NOT_LEADER:
            return False
        self._has_follower = True
        if error.leader_address and error.leader_epoch >= self.leader_hint.leader_epoch:
            self.leader_hint = error
        return True


@dataclass
class _Probe:
    """The requests to one member. The latest result sets either response or error."""

    address: str
    channel: grpc.Channel | None = None
    call: grpc.Future[bytes] | None = None
    next_send_time: float = -math.inf
    response: proto.GetStoreInfoResponse | None = None
    error: proto.Error | None = None

    def close_channel(self) -> None:
        if self.channel:
            self.channel.close()
            self.channel = None


class LeaderSearch:
    """One search. It polls each member independently, so one that never answers delays no other."""

    def __init__(
        self, members: MemberSet, open_channel: Callable[[str], grpc.Channel], store_id: bytes
    ) -> None:
        self._members = members
        self._open_channel = open_channel
        self._store_id = store_id
        self._start_time = time.monotonic()
        self._probes: dict[str, _Probe] = {}
        self._results: SimpleQueue[tuple[_Probe, grpc.Future[bytes]]] = SimpleQueue()

    def find_leader(self, min_incarnation: int, should_continue: Callable[[], bool]) -> grpc.Channel:
        """Returns a channel that the caller must close, or raises ConnectError."""
        try:
            while time.monotonic() < self._start_time + _SEARCH_TIMEOUT and should_continue():
                for address in self._members.list_addresses():
                    self._send_if_due(self._probes.setdefault(address, _Probe(address)))
                self._receive_result()
                for probe in self._probes.values():
                    if (
                        probe.channel
                        and probe.response
                        and probe.response.point.incarnation >= min_incarnation
                    ):
                        self._members.reported_addresses = probe.response.member_addresses
                        if not self._store_id:
                            self._check_unreported_addresses(probe.address, probe.response.point.store_id)
                        del self._probes[probe.address]
                        return probe.channel
                    # Any other address may have passed from a replaced member to another store.
                    is_leader = probe.address == self._members.leader_hint.leader_address
                    if probe.error and not probe.error.retryable and is_leader:
                        raise ConnectError(probe.error)
            raise ConnectError(self._combine_failures())
        finally:
            for probe in self._probes.values():
                probe.close_channel()

    def _send_if_due(self, probe: _Probe) -> None:
        if probe.next_send_time <= time.monotonic():
            probe.next_send_time = math.inf
            probe.channel = probe.channel or self._open_channel(probe.address)
            send: grpc.UnaryUnaryMultiCallable[bytes, bytes] = probe.channel.unary_unary(
                "/xalog.v1.ResourceManager/GetStoreInfo"
            )
            request = proto.GetStoreInfoRequest(expected_store_id=self._store_id)
            probe.call = send.future(request.SerializeToString(), timeout=PROBE_TIMEOUT)
            probe.call.add_done_callback(lambda call: self._results.put((probe, call)))

    def _receive_result(self) -> None:
        with suppress(Empty):
            probe, call = self._results.get(timeout=_MIN_POLL_INTERVAL)
            now = time.monotonic()
            probe.next_send_time = now + max(
                _MIN_POLL_INTERVAL, (now - self._start_time) / _POLL_INTERVAL_DIVISOR
            )
            try:
                probe.response, probe.error = proto.GetStoreInfoResponse.FromString(call.result()), None
            except grpc.RpcError as failure:
                probe.response, probe.error = None, extract_error(failure)
                # A channel that has failed would wait for gRPC's reconnection backoff.
                if not self._members.record_leader_hint(probe.error):
                    probe.close_channel()

    def _check_unreported_addresses(self, leader_address: str, store_id: bytes) -> None:
        """Otherwise two stores that are joined by + would get each other's writes."""
        deadline = time.monotonic() + _STORE_CHECK_TIMEOUT
        for address in set(self._members.configured_addresses).difference(self._members.reported_addresses):
            probe = self._probes[address]
            while not (probe.response or probe.error) and time.monotonic() < deadline:
                self._receive_result()
            if probe.response and probe.response.point.store_id != store_id:
                message = (
                    f"{leader_address} and {address} serve different stores; + joins one store's members"
                )
                raise ConnectError(proto.Error(code=proto.ERROR_CODE_INVALID_ARGUMENT, message=message))

    def _combine_failures(self) -> proto.Error:
        errors = {
            probe.address: probe.error or create_unavailable("no response") for probe in self._probes.values()
        }
        refusals = [error for error in errors.values() if not error.retryable]
        if refusals and all(error.code != proto.ERROR_CODE_NOT_LEADER for error in errors.values()):
            return refusals[0]
        reasons = "; ".join(f"{address}: {error.message}" for address, error in errors.items())
        return create_unavailable(f"no member leads ({reasons})")
