"""The addresses of a store's members, and the search for the one that leads."""

from __future__ import annotations

import math
import re
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from queue import Empty, SimpleQueue

import grpc

from xalog._errors import ConnectError, create_unavailable, extract_error
from xalog._transport import ChannelFactory, ChannelOpening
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
        # Only a fleet file replaces them, because those that members report may be unreachable from here.
        self.configured_addresses = [address.strip() for address in endpoint.split("+")]
        for address in self.configured_addresses:
            match = re.fullmatch(r"(?:\[[0-9A-Fa-f:.]+\]|[\w.-]+):([0-9]+)", address)
            if not match or not 0 < int(match[1]) < 2**16:
                raise ValueError(f"endpoint {address!r} does not have the form HOST:PORT")
        # Returns the addresses in a fleet file. Only a client with a store ID has one.
        self.address_source: Callable[[], Sequence[str]] | None = None
        self.reported_addresses: Sequence[str] = ()
        # Where the latest search has found the leader.
        self.leader_address = self.configured_addresses[0]
        # By store ID, the NOT_LEADER that names the leader of the highest epoch. An address may have passed
        # from a replaced member to another store, whose epochs are unrelated.
        self.leader_hints: dict[bytes, proto.Error] = {}
        self._has_follower = False

    def reload_addresses(self) -> None:
        if self.address_source:
            self.configured_addresses = list(self.address_source())

    def is_group(self) -> bool:
        return len(self.configured_addresses) > 1 or bool(self.reported_addresses) or self._has_follower

    def list_hints(self, store_id: bytes) -> list[proto.Error]:
        """Those of the followers of store_id, or of any store if it is empty."""
        return [hint for hint in self.leader_hints.copy().values() if store_id in (b"", hint.store_id)]

    def list_addresses(self, store_id: bytes) -> list[str]:
        addresses = {
            *self.configured_addresses,
            *self.reported_addresses,
            *(hint.leader_address for hint in self.list_hints(store_id)),
        }
        # A member with an empty disk states no store.
        if hint := self.leader_hints.get(b""):
            addresses.add(hint.leader_address)
        return sorted(addresses)

    def record_members(self, member_addresses: Sequence[str]) -> None:
        # A sole voter reports no member, and may have moved from the configured address.
        is_learned = self.leader_address not in self.configured_addresses
        self.reported_addresses = member_addresses or ([self.leader_address] if is_learned else [])

    def record_leader_hint(self, error: proto.Error) -> bool:
        """Returns whether error is NOT_LEADER."""
        if error.code != proto.ERROR_CODE_NOT_LEADER:
            return False
        self._has_follower = True
        latest_hint = self.leader_hints.get(error.store_id, error)
        if error.leader_address and error.leader_epoch >= latest_hint.leader_epoch:
            self.leader_hints[error.store_id] = error
        return True


@dataclass
class _Probe:
    """The requests to one member. The latest result sets either response or error."""

    address: str
    # As with oldest_attempt, the first stays open when a later one starts.
    openings: list[ChannelOpening] = field(default_factory=list)
    opening_start_time: float = 0.0
    channel: grpc.Channel | None = None
    call: grpc.Future[bytes] | None = None
    # The oldest unanswered probe stays open, because the member may be distant.
    oldest_attempt: tuple[grpc.Channel, grpc.Future[bytes]] | None = None
    next_send_time: float = -math.inf
    response: proto.GetStoreInfoResponse | None = None
    error: proto.Error | None = None

    def get_stated_store_id(self) -> bytes:
        if self.response:
            return self.response.point.store_id
        return self.error.store_id if self.error else b""

    def get_refusal(self) -> proto.Error | None:
        return self.error if self.error and not self.error.retryable else None

    def close_channel(self) -> None:
        if self.channel:
            self.channel.close()
            self.channel = None
        self.call = None

    def close_openings(self, retained_count: int = 0) -> None:
        while len(self.openings) > retained_count:
            self.openings.pop().close_sockets()

    def close_oldest_attempt(self) -> None:
        if self.oldest_attempt:
            self.oldest_attempt[0].close()
            self.oldest_attempt = None

    def abandon_call(self) -> None:
        """The next probe opens a new channel."""
        if self.channel and self.call and not self.oldest_attempt:
            self.oldest_attempt, self.channel = (self.channel, self.call), None
        self.close_channel()

    def accept_call(self, call: grpc.Future[bytes]) -> bool:
        """Keeps only the channel of call, which has ended. Returns False if that was closed before."""
        if self.oldest_attempt and call is self.oldest_attempt[1]:
            self.close_channel()
            self.channel, self.oldest_attempt = self.oldest_attempt[0], None
        elif call is not self.call:
            return False
        self.close_oldest_attempt()
        self.close_openings()
        self.call = None
        return True


class LeaderSearch:
    """One search. It polls each member independently, so one that never answers delays no other."""

    def __init__(self, members: MemberSet, channels: ChannelFactory, store_id: bytes) -> None:
        self._members = members
        self._channels = channels
        self._store_id = store_id
        self._start_time = time.monotonic()
        self._deadline = self._start_time + _SEARCH_TIMEOUT
        self._check_deadline = math.inf
        self._probes: dict[str, _Probe] = {}
        self._leader_store_id = b""
        self._results: SimpleQueue[tuple[_Probe, grpc.Future[bytes]]] = SimpleQueue()

    def find_leader(self, min_incarnation: int, should_continue: Callable[[], bool]) -> grpc.Channel:
        """Returns a channel that the caller must close, or raises ConnectError."""
        try:
            while time.monotonic() < self._deadline and should_continue():
                self._members.reload_addresses()
                for address in self._members.list_addresses(self._store_id):
                    self._send_if_due(self._probes.setdefault(address, _Probe(address)))
                self._receive_result()
                for probe in self._probes.values():
                    if (
                        probe.channel
                        and probe.response
                        and probe.response.point.incarnation >= min_incarnation
                        and (self._store_id or self._is_endpoint_store(probe.address, probe.response))
                    ):
                        self._members.leader_address = probe.address
                        self._members.record_members(probe.response.member_addresses)
                        self._leader_store_id = probe.response.point.store_id
                        del self._probes[probe.address]
                        probe.close_oldest_attempt()
                        probe.close_openings()
                        return probe.channel
                if refusal := self._find_final_refusal():
                    raise ConnectError(refusal)
            raise ConnectError(self._combine_failures())
        finally:
            for probe in self._probes.values():
                probe.close_channel()
                probe.close_oldest_attempt()
                probe.close_openings()

    def find_store_id(self, should_continue: Callable[[], bool]) -> bytes:
        """The store that find_leader accepts, or without a leader that of most configured addresses."""
        try:
            self.find_leader(0, should_continue).close()
        except ConnectError as failure:
            addresses = set(self._members.configured_addresses)
            counts = Counter(
                self._probes[address].get_stated_store_id() for address in addresses & self._probes.keys()
            )
            for store_id, count in counts.items():
                if store_id and 2 * count > len(addresses) and failure.error.retryable:
                    return store_id
            raise
        return self._leader_store_id

    def _send_if_due(self, probe: _Probe) -> None:
        if not self._channels.hosts.poll_first_lookup(probe.address):
            self._deadline = time.monotonic() + _SEARCH_TIMEOUT
            return
        try:
            if probe.next_send_time <= time.monotonic():
                self._start_attempt(probe)
            self._poll_openings(probe)
        except ConnectError as failure:
            probe.close_openings()
            probe.response, probe.error = None, failure.error
            self._schedule_probe(probe)

    def _start_attempt(self, probe: _Probe) -> None:
        if probe.call or probe.openings:
            probe.abandon_call()
            probe.close_openings(retained_count=1)
            probe.response, probe.error = None, create_unavailable("no response")
        if probe.channel:
            self._send_request(probe, probe.channel)
        else:
            if not probe.openings:
                probe.opening_start_time = time.monotonic()
            probe.openings.append(self._channels.start_opening(probe.address))
            probe.next_send_time = time.monotonic() + PROBE_TIMEOUT

    def _poll_openings(self, probe: _Probe) -> None:
        for opening in probe.openings:
            if channel := opening.poll_channel(0):
                # The check of a distant member's certificate takes no time from its request.
                duration = time.monotonic() - probe.opening_start_time
                self._deadline = max(self._deadline, self._start_time + _SEARCH_TIMEOUT + duration)
                probe.channel = channel
                probe.close_openings()
                self._send_request(probe, channel)
                return

    def _send_request(self, probe: _Probe, channel: grpc.Channel) -> None:
        probe.next_send_time = time.monotonic() + PROBE_TIMEOUT
        send: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary(
            "/xalog.v1.ResourceManager/GetStoreInfo"
        )
        request = proto.GetStoreInfoRequest(expected_store_id=self._store_id)
        probe.call = send.future(request.SerializeToString())
        probe.call.add_done_callback(lambda call: self._results.put((probe, call)))

    def _schedule_probe(self, probe: _Probe) -> None:
        now = time.monotonic()
        probe.next_send_time = now + max(
            _MIN_POLL_INTERVAL, (now - self._start_time) / _POLL_INTERVAL_DIVISOR
        )

    def _receive_result(self) -> None:
        with suppress(Empty):
            probe, call = self._results.get(timeout=_MIN_POLL_INTERVAL)
            if not probe.accept_call(call):
                return
            self._schedule_probe(probe)
            try:
                probe.response, probe.error = proto.GetStoreInfoResponse.FromString(call.result()), None
            except grpc.RpcError as failure:
                probe.response, probe.error = None, extract_error(failure)
                # A channel that has failed would wait for gRPC's reconnection backoff.
                if not self._members.record_leader_hint(probe.error):
                    probe.close_channel()

    def _is_endpoint_store(self, leader_address: str, info: proto.GetStoreInfoResponse) -> bool:
        """Whether a client without a store ID may pin the store of this leader.

        Most of the configured addresses must be its members. Another store may have taken the address of a
        replaced member, but if there are more addresses than members, two stores are joined by +.
        """
        self._check_deadline = min(self._check_deadline, time.monotonic() + _STORE_CHECK_TIMEOUT)
        probes = [self._probes[address] for address in set(self._members.configured_addresses)]
        store_id = info.point.store_id
        listed_addresses = {*info.member_addresses, *info.learner_addresses}
        stated_ids = {
            probe.address: probe.get_stated_store_id()
            or (store_id if probe.address in listed_addresses else b"")
            for probe in probes
        }
        counts = Counter(stated_ids.values())
        unknown_count = counts.pop(b"", 0)
        has_majority = 2 * counts[store_id] > len(probes)
        has_extra_addresses = len(probes) > len(info.member_addresses)
        is_majority_possible = 2 * (max(counts.values(), default=0) + unknown_count) > len(probes)
        if (has_majority and has_extra_addresses) or not is_majority_possible:
            for address, stated_id in stated_ids.items():
                if stated_id not in (b"", store_id):
                    message = (
                        f"{leader_address} and {address} serve different stores; + joins one store's members"
                    )
                    raise ConnectError(proto.Error(code=proto.ERROR_CODE_INVALID_ARGUMENT, message=message))
        has_silent_address = any(not (stated_ids[probe.address] or probe.error) for probe in probes)
        is_check_pending = (
            has_extra_addresses and has_silent_address and time.monotonic() < self._check_deadline
        )
        return has_majority and not is_check_pending

    def _find_final_refusal(self) -> proto.Error | None:
        """The refusal of the leader that this store's followers name, or of every address."""
        refusals = {address: probe.get_refusal() for address, probe in self._probes.items()}
        # The address in the hint of an earlier search may have passed to another store.
        current_hints = {
            (probe.error.store_id, probe.error.leader_address)
            for probe in self._probes.values()
            if probe.error
        }
        for hint in self._members.list_hints(self._store_id):
            is_current = (hint.store_id, hint.leader_address) in current_hints
            if is_current and (refusal := refusals.get(hint.leader_address)):
                return refusal
        return refusals.popitem()[1] if all(refusals.values()) else None

    def _combine_failures(self) -> proto.Error:
        probes = self._probes.values()
        # One refusal may come from another store at a replaced member's address.
        refusals = [refusal for probe in probes if (refusal := probe.get_refusal())]
        has_follower = any(
            probe.error and probe.error.code == proto.ERROR_CODE_NOT_LEADER for probe in probes
        )
        if 2 * len(refusals) > len(probes) and not has_follower:
            return refusals[0]

        def describe_probe(probe: _Probe) -> str:
            if probe.response:
                return (
                    "it serves, but is outdated or not confirmed by most of the endpoint's addresses "
                    "(if members are gone, update the endpoint or set the store ID)"
                )
            return probe.error.message if probe.error else "no response"

        reasons = "; ".join(f"{probe.address}: {describe_probe(probe)}" for probe in probes)
        return create_unavailable(f"no member leads ({reasons})")
