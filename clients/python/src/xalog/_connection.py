"""Keeps a stream to a store's leader.

An application's thread takes no lock here and makes no gRPC call, so no signal handler or finalizer can
deadlock it or leave shared state half updated. If it finds no open stream, it starts a worker and waits on a
queue of its own. The workers take turns, and the one that opens a stream stays with it until it ends,
and then replaces it.
"""

from __future__ import annotations

import _thread
import os
import threading
import time
from contextlib import suppress
from dataclasses import dataclass
from queue import Empty, SimpleQueue

import grpc

from xalog._errors import ConnectError, create_unavailable
from xalog._members import PROBE_TIMEOUT, LeaderSearch, MemberSet
from xalog._stream import TIMEOUT_ERROR, Stream
from xalog._transport import ChannelFactory
from xalog.v1 import xalog_pb2 as proto

_CHECK_INTERVAL = 0.05
# A probe is sent after this many checks without any response.
_PROBE_CHECK_COUNT = 2
# The search starts after this many. Checks are counted, so that a pause of this process is no evidence.
_MAX_CHECK_COUNT = 4
# One leader can outlast all of its followers, so the members are refreshed this often.
_REFRESH_CHECK_COUNT = 20
# The interval between the attempts to replace a lost stream without a caller doubles within these bounds.
_MIN_RECONNECT_INTERVAL = 1.0
_MAX_RECONNECT_INTERVAL = 8.0
_RECONNECT_TIMEOUT = 2.0
_PROTOCOL_VERSION = 1

CLOSED_ERROR = proto.Error(code=proto.ERROR_CODE_UNAVAILABLE, message="the client is closed")

_workers: set[_Worker] = set()
# Held while a worker registers, and during a fork.
_fork_lock = threading.RLock()
# The connections whose workers the current fork has cancelled.
_forked_connections: set[Connection] = set()


@dataclass(frozen=True)
class _AcceptedStream:
    stream: Stream
    point: proto.HistoryPoint


class Connection:
    """Each handshake checks the store's ID and history, so no other or older disk answers a request."""

    def __init__(self, endpoint: str, channels: ChannelFactory, store_id: bytes) -> None:
        self.store_id = store_id
        self.members = MemberSet(endpoint)
        self.channels = channels
        self.is_closed = False
        self.accepted: _AcceptedStream | None = None
        """The latest stream whose handshake succeeded."""
        self.attempt_lock = threading.Lock()
        self.attempt_count = 0
        self.attempt_error: proto.Error | None = None
        """Of the latest attempt that has ended."""
        self.reconnect_time: float | None = None
        """When the next attempt without a caller is due. A fork does not postpone it."""

    def close(self) -> None:
        self.is_closed = True
        for worker in _workers.copy():
            if worker.connection is self:
                worker.cancel(CLOSED_ERROR)

    def get_open_stream(self) -> Stream | None:
        accepted = self.accepted
        return accepted.stream if accepted and accepted.stream.accepts_requests() else None

    def run_request(self, request: proto.MultiplexRequest, timeout: float) -> proto.MultiplexResponse:
        """Resends the request after NOT_LEADER, which means that it had no effect, and resends a read
        whose leader was lost before it answered."""
        deadline = time.monotonic() + timeout
        while not self.is_closed and (remaining_time := deadline - time.monotonic()) > 0:
            if stream := self.get_open_stream():
                response = stream.run_request(request, remaining_time)
                is_lost_read = request.HasField("read") and response.HasField("error")
                is_lost_read = is_lost_read and self.members.is_group() and not stream.accepts_requests()
                if not self.members.record_leader_hint(response.error) and not is_lost_read:
                    return response
            elif (error := _Worker(self, remaining_time).run_attempt()) is not None:
                return proto.MultiplexResponse(error=error)
        return proto.MultiplexResponse(error=CLOSED_ERROR if self.is_closed else TIMEOUT_ERROR)


class _Worker:
    """One caller's attempt to connect. The caller's timeout or interruption fails no other caller."""

    def __init__(self, connection: Connection, timeout: float) -> None:
        self.connection = connection
        self.running_lock = threading.Lock()
        self._timeout = timeout
        self._initial_attempt_count = connection.attempt_count
        self._results: SimpleQueue[proto.Error | None] = SimpleQueue()
        self._stream: Stream | None = None
        self._is_cancelled = False
        self._cancellations: SimpleQueue[None] = SimpleQueue()

    def run_attempt(self) -> proto.Error | None:
        """Returns None if the caller should look for an open stream again."""
        # Thread.start waits on a condition, which turns an interruption into a RuntimeError.
        _thread.start_new_thread(self._run_thread, ())
        try:
            return self._results.get(timeout=self._timeout)
        except Empty:
            return TIMEOUT_ERROR

    def start_reconnecting(self, lost: _AcceptedStream) -> None:
        _thread.start_new_thread(self._run_thread, (lost,))

    def cancel(self, error: proto.Error) -> None:
        self._is_cancelled = True
        self._cancellations.put(None)
        if stream := self._stream:
            stream.close(error)

    def _should_continue(self) -> bool:
        return not (self._is_cancelled or self.connection.is_closed)

    def _run_thread(self, lost: _AcceptedStream | None = None) -> None:
        self.running_lock.acquire()
        with _fork_lock:
            _workers.add(self)
        try:
            if lost:
                accepted = self._reconnect(lost)
            else:
                with self.connection.attempt_lock:
                    accepted = self._connect()
            while accepted:
                self._monitor_stream(accepted)
                self._release_stream()
                accepted = self._reconnect(accepted)
        except Exception as failure:
            self._results.put(create_unavailable(f"the connection failed: {failure!r}"))
            raise
        finally:
            try:
                self._release_stream()
            finally:
                _workers.discard(self)
                self.running_lock.release()

    def _connect(self) -> _AcceptedStream | None:
        """Answers the caller. Returns a stream only if this worker has opened it."""
        connection, accepted, error = self.connection, None, None
        if connection.attempt_count != self._initial_attempt_count:
            # An attempt has ended while the caller was waiting.
            error = connection.attempt_error
        elif self._should_continue() and not connection.get_open_stream():
            try:
                accepted = connection.accepted = self._open_stream()
            except ConnectError as failure:
                error = failure.error if self._should_continue() else None
            connection.attempt_error, connection.reconnect_time = error, None
            connection.attempt_count += 1
        self._results.put(error)
        return accepted

    def _reconnect(self, lost: _AcceptedStream) -> _AcceptedStream | None:
        """Only a stream tells an idle client of new members. A failure here fails no caller."""
        connection, interval, self._timeout = self.connection, _MIN_RECONNECT_INTERVAL, _RECONNECT_TIMEOUT
        while self._should_continue() and connection.accepted is lost:
            reconnect_time = connection.reconnect_time or time.monotonic() + interval
            connection.reconnect_time = reconnect_time
            with suppress(Empty):
                self._cancellations.get(timeout=max(reconnect_time - time.monotonic(), 0))
            interval = min(2 * interval, _MAX_RECONNECT_INTERVAL)
            if not self._should_continue() or connection.accepted is not lost:
                break
            connection.reconnect_time = None
            # The attempt holds no lock, so no caller waits for it. A caller's stream takes precedence.
            with suppress(ConnectError):
                accepted = self._open_stream()
                with connection.attempt_lock:
                    if connection.accepted is lost:
                        connection.accepted, connection.attempt_error = accepted, None
                        return accepted
        return None

    def _release_stream(self) -> None:
        if stream := self._stream:
            self._stream = None
            stream.release_channel()

    def _start_search(self) -> LeaderSearch:
        connection = self.connection
        return LeaderSearch(connection.members, connection.channels, connection.store_id)

    def _open_only_channel(self) -> grpc.Channel:
        address = self.connection.members.configured_addresses[0]
        channel = self.connection.channels.open_channel(address, self._timeout, self._should_continue)
        if not channel:
            raise ConnectError(TIMEOUT_ERROR)
        return channel

    def _open_stream(self) -> _AcceptedStream:
        connection, members, timeout = self.connection, self.connection.members, self._timeout
        deadline = time.monotonic() + timeout
        handshake, min_incarnation = self._build_probe(), 0
        handshake.get_store_info.watch_members = True
        if previous := connection.accepted:
            point = handshake.get_store_info.known_point
            point.CopyFrom(previous.point)
            point.synced_position = previous.stream.synced_position
            # A deposed leader may answer before it knows, and would lack the point. If no later one was
            # found, the store may be an old copy, and the handshake decides.
            min_incarnation = point.incarnation if connection.attempt_error is None else 0
        while True:
            members.reload_addresses()
            if members.is_group():
                channel = self._start_search().find_leader(min_incarnation, self._should_continue)
                timeout = PROBE_TIMEOUT
            else:
                channel = self._open_only_channel()
            stream = self._stream = Stream(channel, connection.channels.build_metadata())
            if not self._should_continue():
                raise ConnectError(CLOSED_ERROR)
            response = stream.run_request(handshake, timeout)
            version = stream.protocol_version = response.get_store_info.protocol_version
            if response.HasField("get_store_info") and version < _PROTOCOL_VERSION:
                # It would ignore the request fields that it does not know.
                response.error.code = proto.ERROR_CODE_INVALID_ARGUMENT
                response.error.message = (
                    f"it has protocol version {version}, and this client requires {_PROTOCOL_VERSION}; "
                    "upgrade nodes before clients"
                )
            if not response.HasField("error"):
                members.record_members(response.get_store_info.member_addresses)
                connection.store_id = response.get_store_info.point.store_id
                return _AcceptedStream(stream, response.get_store_info.point)
            self._release_stream()
            members.record_leader_hint(response.error)
            if not (response.error.retryable and members.is_group() and time.monotonic() < deadline):
                raise ConnectError(response.error)

    def _build_probe(self) -> proto.MultiplexRequest:
        """A request that the node answers without waiting for a lock or a sync."""
        return proto.MultiplexRequest(
            get_store_info=proto.GetStoreInfoRequest(expected_store_id=self.connection.store_id)
        )

    def _record_members(self, response: proto.MultiplexResponse) -> None:
        if response.HasField("get_store_info"):
            self.connection.members.record_members(response.get_store_info.member_addresses)

    def _monitor_stream(self, accepted: _AcceptedStream) -> None:
        """A machine that loses power closes no connection. A wrong suspicion costs only a search."""
        stream = accepted.stream
        if not self.connection.members.is_group():
            # A single node has no successor, so no timer runs until it reports another voter.
            stream.wait_until_closed(None)
        check_count = unanswered_check_count = response_count = 0
        recorded_update = None
        while True:
            is_closed = stream.wait_until_closed(_CHECK_INTERVAL)
            if (update := stream.member_update) is not None and update is not recorded_update:
                self._record_members(recorded_update := update)
            if is_closed:
                return
            check_count += 1
            if stream.response_count != response_count:
                unanswered_check_count, response_count = 0, stream.response_count
            if stream.has_pending_requests():
                unanswered_check_count += 1
            elif not stream.accepts_requests():
                stream.close(create_unavailable("the node no longer leads"))
            is_probe_due = (
                unanswered_check_count == _PROBE_CHECK_COUNT or check_count % _REFRESH_CHECK_COUNT == 0
            )
            if is_probe_due and stream.accepts_requests():
                stream.send_request(self._build_probe(), self._record_members)
            if unanswered_check_count >= _MAX_CHECK_COUNT:
                self._search_for_successor(accepted)

    def _search_for_successor(self, accepted: _AcceptedStream) -> None:
        stream = accepted.stream
        response_count = stream.response_count
        with suppress(ConnectError):
            successor = self._start_search().find_leader(
                accepted.point.incarnation + 1,
                lambda: stream.response_count == response_count and stream.close_error is None,
            )
            stream.close(create_unavailable("another member now leads"))
            successor.close()


def _prepare_fork() -> None:
    """gRPC is unusable in both processes if one thread forks while another is in a call."""
    _fork_lock.acquire()
    workers = _workers.copy()
    for worker in workers:
        worker.cancel(create_unavailable("the process forked"))
    for worker in workers:
        worker.running_lock.acquire()
        _forked_connections.add(worker.connection)


def _resume_parent() -> None:
    try:
        while _forked_connections:
            connection = _forked_connections.pop()
            if connection.accepted and not connection.is_closed:
                _Worker(connection, _RECONNECT_TIMEOUT).start_reconnecting(connection.accepted)
    finally:
        _fork_lock.release()


def _resume_child() -> None:
    """Most children never use an inherited client, so it connects only at its next request."""
    _forked_connections.clear()
    _fork_lock.release()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_prepare_fork, after_in_parent=_resume_parent, after_in_child=_resume_child)
