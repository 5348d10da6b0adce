"""One Multiplex stream, which all threads of a client share."""

from __future__ import annotations

import itertools
import threading
from concurrent.futures import Future
from concurrent.futures import TimeoutError as FutureTimeoutError
from contextlib import suppress
from queue import SimpleQueue

import grpc

from xalog._errors import create_unavailable, extract_error
from xalog.v1 import xalog_pb2 as proto

_MAX_REQUEST_SIZE = 72 << 20
TIMEOUT_ERROR = create_unavailable("no response within the request timeout")


class Stream:
    """Owns its channel, and is never reopened. Every failure is reported as an error response."""

    def __init__(self, channel: grpc.Channel) -> None:
        self.response_count = 0
        self.close_error: proto.Error | None = None
        self._is_deposed = False
        self._request_ids = itertools.count()
        self._pending_requests: dict[int, Future[proto.MultiplexResponse]] = {}
        self._send_queue: SimpleQueue[bytes] = SimpleQueue()
        open_call: grpc.StreamStreamMultiCallable[bytes, proto.MultiplexResponse] = channel.stream_stream(
            "/xalog.v1.ResourceManager/Multiplex", response_deserializer=proto.MultiplexResponse.FromString
        )
        self._call = open_call(iter(self._send_queue.get, b""))
        self.reader = threading.Thread(
            target=self._read_responses, args=(channel,), name="xalog-stream", daemon=True
        )
        self.reader.start()

    def accepts_requests(self) -> bool:
        """After NOT_LEADER, the stream stays open only for the responses that are still due."""
        return self.close_error is None and not self._is_deposed

    def has_pending_requests(self) -> bool:
        return bool(self._pending_requests)

    def send_request(self, request: proto.MultiplexRequest) -> Future[proto.MultiplexResponse]:
        request.request_id = next(self._request_ids)
        message = request.SerializeToString()
        response: Future[proto.MultiplexResponse] = Future()
        # The node ends a stream that carries an oversized message, which would fail the other requests.
        if len(message) > _MAX_REQUEST_SIZE:
            reason = f"request size {len(message)} exceeds the limit of {_MAX_REQUEST_SIZE} bytes"
            error = proto.Error(code=proto.ERROR_CODE_INVALID_ARGUMENT, message=reason)
            response.set_result(proto.MultiplexResponse(error=error))
            return response
        self._pending_requests[request.request_id] = response
        self._send_queue.put(message)
        # close sets close_error before it visits the pending requests, so one of the two fails this one.
        if self.close_error is not None:
            self._fail_pending_requests()
        return response

    def run_request(self, request: proto.MultiplexRequest, timeout: float) -> proto.MultiplexResponse:
        response_count = self.response_count
        try:
            return self.send_request(request).result(timeout)
        except FutureTimeoutError:
            # A stream without any response may be a TCP connection whose peer is gone.
            if self.response_count == response_count:
                self.close(TIMEOUT_ERROR)
            return proto.MultiplexResponse(error=TIMEOUT_ERROR)

    def close(self, error: proto.Error) -> None:
        if self.close_error is None:
            self.close_error = error
            self._call.cancel()
            self._send_queue.put(b"")
            self._fail_pending_requests()

    def _fail_pending_requests(self) -> None:
        with suppress(KeyError):
            while True:
                self._pending_requests.popitem()[1].set_result(
                    proto.MultiplexResponse(error=self.close_error)
                )

    def _read_responses(self, channel: grpc.Channel) -> None:
        try:
            for response in self._call:
                self.response_count += 1
                self._is_deposed |= response.error.code == proto.ERROR_CODE_NOT_LEADER
                if future := self._pending_requests.pop(response.request_id, None):
                    future.set_result(response)
        except grpc.RpcError as failure:
            # Whatever the status says, a pending request may have taken effect.
            error = extract_error(failure)
            self.close(error if self.response_count == 0 else create_unavailable(error.message))
        finally:
            self.close(create_unavailable("the node closed the stream"))
            channel.close()
