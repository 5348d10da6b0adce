"""One Multiplex stream, which all threads of a client share."""

from __future__ import annotations

import itertools
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from queue import Empty, SimpleQueue

import grpc

from xalog._errors import create_unavailable, extract_error
from xalog.v1 import xalog_pb2 as proto

_MAX_REQUEST_SIZE = 72 << 20
# A node rolls back the active branches of a connection that has been silent for 2.5 s.
_HEARTBEAT_INTERVAL = 1.0
TIMEOUT_ERROR = create_unavailable("no response within the request timeout")

ResponseCallback = Callable[[proto.MultiplexResponse], object]


class Stream:
    """Owns its channel, and is never reopened. Every failure is reported as an error response.

    Only the thread that creates it, and its reader, call gRPC. The methods that an application's thread calls
    take no lock, because a signal handler or the garbage collector may run, or raise, between any two of
    their instructions.
    """

    def __init__(self, channel: grpc.Channel, metadata: tuple[tuple[str, bytes]]) -> None:
        self.response_count = 0
        self.protocol_version = 0
        """The node's, after the handshake. The members of a group may differ."""
        self.synced_position = 0
        """Covers every response that a caller has received."""
        self.close_error: proto.Error | None = None
        self.member_update: proto.MultiplexResponse | None = None
        """The latest response that the node has repeated because of watch_members."""
        self._channel = channel
        self._is_deposed = False
        self._heartbeat_time = 0.0
        self._request_ids = itertools.count()
        self._pending_requests: dict[int, ResponseCallback] = {}
        self._send_queue: SimpleQueue[bytes] = SimpleQueue()
        # An error is a request to close, and None signals the first member_update.
        self._events: SimpleQueue[proto.Error | None] = SimpleQueue()
        open_call: grpc.StreamStreamMultiCallable[bytes, proto.MultiplexResponse] = channel.stream_stream(
            "/xalog.v1.ResourceManager/Multiplex", response_deserializer=proto.MultiplexResponse.FromString
        )
        self._call = open_call(iter(self._send_queue.get, b""), metadata=metadata)
        self._reader = threading.Thread(target=self._read_responses, name="xalog-stream", daemon=True)
        self._reader.start()

    def accepts_requests(self) -> bool:
        """After NOT_LEADER, the stream stays open only for the responses that are still due."""
        return self.close_error is None and not self._is_deposed

    def has_pending_requests(self) -> bool:
        return bool(self._pending_requests)

    def send_request(self, request: proto.MultiplexRequest, callback: ResponseCallback) -> None:
        """The first call of callback has the response."""
        request.request_id = next(self._request_ids)
        message = request.SerializeToString()
        if reason := self._find_refusal_reason(request, len(message)):
            error = proto.Error(code=proto.ERROR_CODE_INVALID_ARGUMENT, message=reason)
            callback(proto.MultiplexResponse(error=error))
            return
        self._pending_requests[request.request_id] = callback
        self._send_queue.put(message)
        # close sets close_error before it visits the pending requests, so one of the two fails this one.
        if self.close_error is not None:
            callback(proto.MultiplexResponse(error=self.close_error))

    def _find_refusal_reason(self, request: proto.MultiplexRequest, size: int) -> str | None:
        # The node ends a stream that carries an oversized message, which would fail the other requests.
        if size > _MAX_REQUEST_SIZE:
            return f"request size {size} exceeds the limit of {_MAX_REQUEST_SIZE} bytes"
        # An older node would ignore the ranges of a get, and return the whole value.
        if self.protocol_version < 2 and any(
            operation.WhichOneof("kind") in ("update", "delete_range", "estimate_range")
            or operation.get.ranges
            or operation.scan.keys_only
            for operation in itertools.chain(request.execute.operations, request.read.operations)
        ):
            return (
                f"it has protocol version {self.protocol_version}, and range deletes, estimates, "
                "keys-only scans, field updates and ranged gets require 2; upgrade every member"
            )
        return None

    def run_request(self, request: proto.MultiplexRequest, timeout: float) -> proto.MultiplexResponse:
        return self.start_request(request, timeout)()

    def start_request(
        self, request: proto.MultiplexRequest, timeout: float, observer: ResponseCallback | None = None
    ) -> Callable[[], proto.MultiplexResponse]:
        """Returns the function that waits for the response. It may be called again, as after an exception.

        observer gets the response first, also if an exception has interrupted this call, and after timeout.
        """
        response_count, deadline = self.response_count, time.monotonic() + timeout
        responses: list[proto.MultiplexResponse] = []
        wakeups: SimpleQueue[None] = SimpleQueue()

        def record_response(response: proto.MultiplexResponse) -> None:
            if observer:
                observer(response)
            responses.append(response)
            wakeups.put(None)

        def wait_for_response() -> proto.MultiplexResponse:
            try:
                while not responses and deadline - time.monotonic() > _HEARTBEAT_INTERVAL:
                    try:
                        wakeups.get(timeout=_HEARTBEAT_INTERVAL)
                    except Empty:
                        self._send_heartbeat()
                if not responses:
                    wakeups.get(timeout=max(deadline - time.monotonic(), 0))
            except Empty:
                responses.append(proto.MultiplexResponse(error=TIMEOUT_ERROR))
                # A stream without any response may be a TCP connection whose peer is gone.
                if self.response_count == response_count:
                    self.close(TIMEOUT_ERROR)
            return responses[0]

        self.send_request(request, record_response)
        return wait_for_response

    def _send_heartbeat(self) -> None:
        """The node's ping may be waiting behind a large response, whose progress gRPC does not report."""
        now = time.monotonic()
        if self.response_count and now - self._heartbeat_time >= _HEARTBEAT_INTERVAL / 2:
            self._heartbeat_time = now
            self.send_request(proto.MultiplexRequest(get_store_info={}), lambda _: None)

    def close(self, error: proto.Error) -> None:
        """If this call is interrupted, `wait_until_closed` completes it."""
        self._events.put(error)
        self._fail_requests(error)

    def wait_until_closed(self, timeout: float | None) -> bool:
        """For the thread that created the stream. Returns False after timeout or the first member_update."""
        if self.close_error is None:
            with suppress(Empty):
                if (error := self._events.get(timeout=timeout)) is not None:
                    self._fail_requests(error)
        return self.close_error is not None

    def release_channel(self) -> None:
        """For the thread that created the stream. When it returns, the stream makes no further gRPC call."""
        self._fail_requests(create_unavailable("the client closed the stream"))
        self._call.cancel()
        self._send_queue.put(b"")
        self._reader.join()
        self._channel.close()

    def _fail_requests(self, error: proto.Error) -> None:
        if self.close_error is None:
            self.close_error = error
        for callback in self._pending_requests.copy().values():
            callback(proto.MultiplexResponse(error=self.close_error))

    def _read_responses(self) -> None:
        try:
            for response in self._call:
                self.response_count += 1
                self.synced_position = max(self.synced_position, response.synced_position)
                self._is_deposed |= response.error.code == proto.ERROR_CODE_NOT_LEADER
                if callback := self._pending_requests.pop(response.request_id, None):
                    callback(response)
                elif response.HasField("get_store_info"):
                    previous_update, self.member_update = self.member_update, response
                    if previous_update is None:
                        self._events.put(None)
        except grpc.RpcError as failure:
            # Whatever the status says, a pending request may have taken effect.
            error = extract_error(failure)
            self.close(error if self.response_count == 0 else create_unavailable(error.message))
        finally:
            self.close(create_unavailable("the node closed the stream"))
