"""Keeps a stream to a store's leader."""

from __future__ import annotations

import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from concurrent.futures import TimeoutError as FutureTimeoutError
from contextlib import suppress
from weakref import WeakSet

import grpc

from xalog._errors import ConnectError, create_unavailable
from xalog._members import PROBE_TIMEOUT, LeaderSearch, MemberSet
from xalog._stream import TIMEOUT_ERROR, Stream
from xalog.v1 import xalog_pb2 as proto

_CHECK_INTERVAL = 0.05
# A probe is sent after this many checks without any response.
_PROBE_CHECK_COUNT = 2
# The search starts after this many. Checks are counted, so that a pause of this process is no evidence.
_MAX_CHECK_COUNT = 4
# One leader can outlast all of its followers, so the members are refreshed this often.
_REFRESH_CHECK_COUNT = 20

_connections: WeakSet[Connection] = WeakSet()
# Also held during a fork, so that no thread opens a stream meanwhile.
_attempt_lock = threading.Lock()


class Connection:
    """Each stream's handshake checks the store ID, so a node with a replaced disk never answers a request."""

    def __init__(self, endpoint: str, open_channel: Callable[[str], grpc.Channel], store_id: bytes) -> None:
        self.store_id = store_id
        self._members = MemberSet(endpoint)
        self._open_channel = open_channel
        self._is_closed = False
        # The latest stream, and the latest whose handshake succeeded.
        self._latest_stream: Stream | None = None
        self._accepted_stream: Stream | None = None
        # Shared by the threads that need a new stream.
        self._attempt: Future[Stream] | None = None
        with _attempt_lock:
            _connections.add(self)

    def close(self) -> None:
        self._is_closed = True
        if self._latest_stream:
            self._latest_stream.close(create_unavailable("the client is closed"))

    def prepare_fork(self) -> None:
        """gRPC is unusable in a child that was forked while a call was open."""
        self._attempt = None
        if self._latest_stream:
            self._latest_stream.close(create_unavailable("the process forked"))
            self._latest_stream.reader.join()

    def run_request(self, request: proto.MultiplexRequest, timeout: float) -> proto.MultiplexResponse:
        """Resends the request only after NOT_LEADER, which means that it had no effect."""
        deadline = time.monotonic() + timeout
        try:
            while (remaining_time := deadline - time.monotonic()) > 0:
                response = self._wait_for_stream(remaining_time).run_request(
                    request, deadline - time.monotonic()
                )
                if not self._members.record_leader_hint(response.error):
                    return response
        except ConnectError as failure:
            return proto.MultiplexResponse(error=failure.error)
        except FutureTimeoutError:
            pass
        return proto.MultiplexResponse(error=TIMEOUT_ERROR)

    def _wait_for_stream(self, timeout: float) -> Stream:
        with _attempt_lock:
            if self._is_closed:
                raise ValueError("the client is closed")
            if self._accepted_stream and self._accepted_stream.accepts_requests():
                return self._accepted_stream
            if not self._attempt or self._attempt.done():
                self._attempt = Future()
                threading.Thread(
                    target=self._run_stream,
                    args=(self._attempt, timeout),
                    name="xalog-connection",
                    daemon=True,
                ).start()
            attempt = self._attempt
        return attempt.result(timeout)

    def _run_stream(self, attempt: Future[Stream], timeout: float) -> None:
        """Has its own thread, so that one caller's timeout or interruption fails no other."""
        try:
            stream, incarnation = self._open_stream(timeout)
        except Exception as failure:
            attempt.set_exception(failure)
            return
        self._accepted_stream = stream
        attempt.set_result(stream)
        if self._members.is_group():
            self._detect_failure(stream, incarnation)

    def _start_search(self) -> LeaderSearch:
        return LeaderSearch(self._members, self._open_channel, self.store_id)

    def _open_stream(self, timeout: float) -> tuple[Stream, int]:
        """Returns the stream and its node's incarnation."""
        deadline = time.monotonic() + timeout
        while True:
            if self._members.is_group():
                channel, timeout = (
                    self._start_search().find_leader(0, lambda: not self._is_closed),
                    PROBE_TIMEOUT,
                )
            else:
                channel = self._open_channel(self._members.configured_addresses[0])
            stream = self._latest_stream = Stream(channel)
            if self._is_closed:
                self.close()
            response = stream.run_request(self._build_probe(), timeout)
            if response.HasField("get_store_info") and not response.get_store_info.has_rollback_conditions:
                # It ignores the fields that it does not know, so a reverse scan would return ascending rows.
                response.error.code = proto.ERROR_CODE_INVALID_ARGUMENT
                response.error.message = "it runs xalog 0.1.0; upgrade nodes before clients"
            if not response.HasField("error"):
                self._members.reported_addresses = response.get_store_info.member_addresses
                self.store_id = response.get_store_info.point.store_id
                return stream, response.get_store_info.point.incarnation
            stream.close(response.error)
            self._members.record_leader_hint(response.error)
            if not (response.error.retryable and self._members.is_group() and time.monotonic() < deadline):
                raise ConnectError(response.error)

    def _build_probe(self) -> proto.MultiplexRequest:
        """A request that the node answers without waiting for a lock or a sync."""
        return proto.MultiplexRequest(
            get_store_info=proto.GetStoreInfoRequest(expected_store_id=self.store_id)
        )

    def _record_members(self, probe: Future[proto.MultiplexResponse]) -> None:
        if probe.result().HasField("get_store_info"):
            self._members.reported_addresses = probe.result().get_store_info.member_addresses

    def _detect_failure(self, stream: Stream, incarnation: int) -> None:
        """A machine that loses power closes no connection. A wrong suspicion costs only a search."""
        check_count = unanswered_check_count = 0
        while stream.close_error is None:
            response_count = stream.response_count
            if unanswered_check_count >= _MAX_CHECK_COUNT:
                self._search_for_successor(stream, incarnation)
            time.sleep(_CHECK_INTERVAL)
            check_count += 1
            if stream.response_count != response_count:
                unanswered_check_count = 0
            if stream.has_pending_requests() and not self._is_closed:
                unanswered_check_count += 1
            elif not stream.accepts_requests():
                stream.close(create_unavailable("the node no longer leads"))
            if unanswered_check_count == _PROBE_CHECK_COUNT or check_count % _REFRESH_CHECK_COUNT == 0:
                self._send_probe(stream)

    def _send_probe(self, stream: Stream) -> None:
        if stream.accepts_requests():
            stream.send_request(self._build_probe()).add_done_callback(self._record_members)

    def _search_for_successor(self, stream: Stream, incarnation: int) -> None:
        response_count = stream.response_count
        with suppress(ConnectError):
            successor = self._start_search().find_leader(
                incarnation + 1,
                lambda: stream.response_count == response_count and stream.close_error is None,
            )
            stream.close(create_unavailable("another member now leads"))
            successor.close()


def _prepare_fork() -> None:
    _attempt_lock.acquire()
    for connection in _connections:
        connection.prepare_fork()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=_prepare_fork, after_in_parent=_attempt_lock.release, after_in_child=_attempt_lock.release
    )
