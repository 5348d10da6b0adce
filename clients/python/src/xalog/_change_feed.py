"""The change feed of one store. It has a connection of its own, so a slow consumer delays no request."""

from __future__ import annotations

import time
from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime, timezone

from xalog._channel import Channel
from xalog._connection import CLOSED_ERROR
from xalog._errors import ConnectError, decode_error
from xalog._feed_failures import FeedFailures
from xalog._members import LeaderSearch
from xalog._subscription import ResponseTimeoutError, Subscription
from xalog._xid import Xid, decode_xid
from xalog.v1 import feed_pb2

# A member responds twice a second. Each further attempt waits longer, as a distant or busy one may need that.
_RESPONSE_TIMEOUT = 2.0
_RETRY_INTERVAL = 0.03
# Of a member's response during a catch-up.
_PAGE_BYTES = 1 << 20


@dataclass(slots=True)
class RowChange:
    key: bytes
    value: bytes | None
    """None for a delete. After increments, the counter's new 8 bytes."""
    is_value_damaged: bool = False
    """The commit incremented a damaged counter, and value is empty."""


@dataclass(slots=True)
class CommittedBranch:
    """Each property decodes its field when it is read."""

    _message: feed_pb2.CommittedBranch

    @property
    def position(self) -> str:
        return self._message.position

    @property
    def xid(self) -> Xid:
        return decode_xid(self._message.xid)

    @property
    def commit_time(self) -> datetime:
        return datetime.fromtimestamp(self._message.commit_time_unix_ms / 1000, timezone.utc)

    @property
    def changes(self) -> list[RowChange]:
        # A slice avoids the IndexError that ends the iteration of a repeated field.
        return [
            RowChange(change.key, value)
            if (value := change.value)
            else RowChange(change.key, b"" if change.HasField("value") else None, change.is_value_damaged)
            for change in self._message.changes[:]
        ]


class ChangeFeed:
    """Yields a store's commits in order, each once, and resumes on another member after a failure.

    It raises HistoryUnavailableError if the store cannot continue from `position`, and UnavailableError if no
    member has served it for the request timeout. The iteration ends after `close`, which any thread may call.
    """

    def __init__(self, channel: Channel, position: str | None, key_prefix: bytes) -> None:
        if position == "":
            raise ValueError("position is empty")
        # The channel's finalizer closes the connection.
        self._channel = channel
        self._connection = connection = channel._connection
        self._timeout = channel.request_timeout
        connection.members.reload_addresses()
        self._configured_addresses = connection.members.configured_addresses.copy()
        self._reported_addresses: list[str] = []
        self._address = self._configured_addresses[0]
        self._request = feed_pb2.SubscribeRequest(
            position=position,
            key_prefix=key_prefix,
            prefers_leader=len(self._configured_addresses) > 1,
        )
        # The request timeout starts at the first failure, and again at each one that follows a fragment.
        self._timeout_start_time: float | None = None
        self._reset_failures()
        self._consumed_position = ""
        self._commits: deque[feed_pb2.CommittedBranch] = deque()
        self._subscription: Subscription | None = None
        self._is_closed = False
        self._fast_response_count, self._required_fast_response_count = 0, 1
        # With one address, the first response sets it.
        self._store_id = connection.store_id
        if self._request.prefers_leader and not self._store_id:
            self._store_id = self._identify_store()
        self._record_members(connection.members.reported_addresses)
        self._receive_response()
        try:
            # The response of a node up to 0.3.0 has no store ID.
            self._store_id = self._store_id or self._identify_store()
        except BaseException:
            self.close()
            raise

    def _identify_store(self) -> bytes:
        """Any one address may have passed from a replaced member to another store."""
        connection, deadline = self._connection, time.monotonic() + self._timeout

        def should_continue() -> bool:
            return not connection.is_closed and time.monotonic() < deadline

        while True:
            try:
                return LeaderSearch(connection.members, connection.channels, b"").find_store_id(
                    should_continue
                )
            except ConnectError as failure:
                error = CLOSED_ERROR if connection.is_closed else failure.error
            if not (error.retryable and should_continue()):
                raise decode_error(error, "+".join(self._configured_addresses))

    @property
    def position(self) -> str:
        """A feed from this position has exactly the commits that this one has not returned yet."""
        return self._consumed_position if self._commits else self._request.position

    def __iter__(self) -> ChangeFeed:
        return self

    def __next__(self) -> CommittedBranch:
        while not self._commits and not self._is_closed:
            self._receive_response()
        if self._is_closed:
            self._end_subscription()
            raise StopIteration
        message = self._commits.popleft()
        self._consumed_position = message.position
        return CommittedBranch(message)

    def read_commits(self) -> list[CommittedBranch]:
        """Returns the commits that have arrived, or none after about half a second without any."""
        if not self._commits:
            self._receive_response()
        commits, self._commits = self._commits, deque()
        return [CommittedBranch(message) for message in commits]

    def __enter__(self) -> ChangeFeed:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._is_closed = True
        self._end_subscription()

    def _end_subscription(self) -> None:
        subscription, self._subscription = self._subscription, None
        if subscription:
            subscription.close()

    def _read_from_member(self, timeout: float) -> None:
        try:
            subscription = self._subscription or Subscription(
                self._connection,
                self._address,
                self._store_id or self._connection.store_id,
                self._request,
                timeout,
            )
            self._subscription = subscription
            response = subscription.read_response(timeout)
            self._store_id = self._store_id or response.store_id
            self._consumed_position = self._request.position
            self._commits, self._request.position = deque(response.commits), response.position
        except BaseException:
            if (failed := self._subscription) and failed.has_fragments():
                self._timeout_start_time = None
            # An interruption may have dropped a response, which a new subscription receives again.
            self._end_subscription()
            raise
        self._record_members(response.member_addresses)
        self._record_transfers(subscription.fragmented_transfers)

    def _record_transfers(self, transfers: Sequence[tuple[int, float]]) -> None:
        """Subscribes again without fragments once whole pages would arrive well within their timeout."""
        for byte_count, duration in transfers:
            # Most of a smaller one precedes the start of its duration.
            if byte_count < _PAGE_BYTES // 2:
                continue
            is_fast = duration * max(_PAGE_BYTES / byte_count, 1) < _RESPONSE_TIMEOUT / 2
            self._fast_response_count = self._fast_response_count + 1 if is_fast else 0
        if self._fast_response_count >= self._required_fast_response_count:
            # Buffered fragments make a slow link seem fast, and each wrong decision costs a timeout.
            self._fast_response_count = 0
            self._required_fast_response_count *= 2
            self._end_subscription()
            self._request.accepts_fragments = False

    def _record_members(self, voter_addresses: Sequence[str]) -> None:
        if self._request.prefers_leader and any(voter_addresses):
            self._reported_addresses = [address for address in voter_addresses if address]

    def _reload_addresses(self) -> None:
        """Changes the list in place, because the failures share it."""
        self._connection.members.reload_addresses()
        self._configured_addresses[:] = self._connection.members.configured_addresses
        self._request.prefers_leader = len(self._configured_addresses) > 1

    def _find_next_address(self, failures: FeedFailures) -> str:
        addresses = {
            *self._configured_addresses,
            *self._reported_addresses,
            *failures.list_learners_to_query(),
        }
        if self._request.prefers_leader:
            # The client may have learned of members while this feed was not read.
            addresses.update(self._connection.members.list_addresses(self._store_id))
        return min(addresses, key=lambda address: (address <= self._address, address))

    def _reset_failures(self) -> None:
        self._failures = FeedFailures(self._configured_addresses)
        self._failure_time: float | None = None
        self._timeout_start_time = None

    def _receive_response(self) -> None:
        try:
            self._read_from_any_member()
        except BaseException:
            self._reset_failures()
            raise
        # A refusal shows that records follow the position, so a response without progress serves no feed.
        if not self._failures.has_refusal() or self._request.position != self._consumed_position:
            self._reset_failures()

    def _read_from_any_member(self) -> None:
        failures = self._failures
        failure_duration = time.monotonic() - self._failure_time if self._failure_time else 0.0
        while not self._is_closed:
            if self._connection.is_closed:
                self._end_subscription()
                raise decode_error(CLOSED_ERROR, self._address)
            # Fragments do not reset this, because a link may deliver only some within a shorter timeout.
            timeout = _RESPONSE_TIMEOUT + min(failure_duration, self._timeout)
            # Each fragment waits for the GIL on three threads, so a subscription requests fragments only
            # after a response timeout, or if such a timeout would exhaust the request timeout, which
            # starts at the first failure.
            is_last_attempt = self._failure_time is not None and failure_duration + timeout >= self._timeout
            if self._subscription is None and is_last_attempt:
                self._request.accepts_fragments = True
            try:
                self._read_from_member(timeout)
                return
            except ConnectError as failure:
                error = failure.error
                self._request.accepts_fragments |= isinstance(failure, ResponseTimeoutError)
            failures.record_failure(self._address, error)
            self._record_members(error.members.voter_addresses)
            self._reload_addresses()
            self._address = self._find_next_address(failures)
            self._failure_time = self._failure_time or time.monotonic()
            failure_duration = time.monotonic() - self._failure_time
            self._timeout_start_time = self._timeout_start_time or time.monotonic()
            if refusal := failures.find_final_refusal(self._reported_addresses):
                raise refusal
            if time.monotonic() - self._timeout_start_time >= self._timeout:
                raise failures.create_timeout_error()
            time.sleep(_RETRY_INTERVAL)
