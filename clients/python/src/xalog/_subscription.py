"""One Subscribe call to one member.

gRPC cannot tell whether a message has arrived without waiting for it, so a thread receives them ahead.
"""

from __future__ import annotations

import _thread
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from functools import partial
from queue import Empty, SimpleQueue

import grpc

from xalog._connection import Connection
from xalog._errors import ConnectError, create_unavailable, extract_error
from xalog.v1 import feed_pb2
from xalog.v1 import xalog_pb2 as proto

_MAX_BUFFERED_BYTES = 4 << 20
# The memory of a message beyond its encoded size.
_MESSAGE_OVERHEAD_BYTES = 256
# A busy consumer keeps the GIL from the thread, which needs less than this for a message that gRPC has
# buffered. A member's pages are at least twice as far apart.
_BACKLOG_TIMEOUT = 0.0005


class ResponseTimeoutError(ConnectError):
    """No response or fragment has arrived within the timeout of `Subscription.read_response`."""


def _receive_messages(
    start_call: Callable[[], Iterator[bytes]],
    events: SimpleQueue[bytes | proto.Error],
    credits: SimpleQueue[int | None],
) -> None:
    """credits has the bytes that the consumer has taken, and then None."""
    buffered_bytes, error = 0, create_unavailable("the node has ended the change feed")
    try:
        for message in start_call():
            events.put(message)
            buffered_bytes += len(message) + _MESSAGE_OVERHEAD_BYTES
            while buffered_bytes >= _MAX_BUFFERED_BYTES or not credits.empty():
                if (credit := credits.get()) is None:
                    return
                buffered_bytes -= credit
    except grpc.RpcError as failure:
        if failure.code() is not grpc.StatusCode.CANCELLED:
            error = extract_error(failure)
    except ValueError as failure:
        # gRPC raises this if the channel was closed before the call started.
        error = create_unavailable(f"cannot start the Subscribe call: {failure}")
    finally:
        events.put(error)


def _stop_thread(channel: grpc.Channel, credits: SimpleQueue[int | None]) -> None:
    credits.put(None)
    # close blocks, and the garbage collector may run this on a thread that holds one of gRPC's locks.
    _thread.start_new_thread(channel.close, ())


def _create_timeout_error(timeout: float) -> ResponseTimeoutError:
    return ResponseTimeoutError(create_unavailable(f"no response arrived within {timeout:.1f} s"))


class Subscription:
    def __init__(
        self,
        connection: Connection,
        address: str,
        store_id: bytes,
        request: feed_pb2.SubscribeRequest,
        timeout: float,
    ) -> None:
        channel = connection.channels.open_channel(address, timeout)
        if not channel:
            raise _create_timeout_error(timeout)
        self._channel = channel
        subscribe: grpc.UnaryStreamMultiCallable[bytes, bytes] = self._channel.unary_stream(
            "/xalog.v1.ChangeFeed/Subscribe"
        )
        metadata = (("xalog-store-id", store_id.hex()),) if store_id else ()
        # A signal handler's exception during the start of a call would deadlock the channel's close.
        start_call = partial(subscribe, request.SerializeToString(), metadata=metadata)
        self._events: SimpleQueue[bytes | proto.Error] = SimpleQueue()
        self._credits: SimpleQueue[int | None] = SimpleQueue()
        self._fragments = bytearray()
        self._first_fragment_time = 0.0
        self.fragmented_transfers: list[tuple[int, float]] = []
        """The bytes and the seconds of each response in fragments that the last read has returned."""
        # Follows the responses of the last read.
        self._error: proto.Error | None = None
        # The thread has no reference to self, so a feed that is dropped ends its call.
        self._finalizer = weakref.finalize(self, _stop_thread, self._channel, self._credits)
        self._finalizer.atexit = False
        arguments = (start_call, self._events, self._credits)
        thread = threading.Thread(target=_receive_messages, args=arguments, name="xalog-feed", daemon=True)
        # Thread.start waits on a condition, which turns an interruption into a RuntimeError.
        _thread.start_new_thread(thread.start, ())

    def read_response(self, timeout: float) -> feed_pb2.SubscribeResponse:
        """Waits for one response, and merges those that have arrived after it.

        timeout applies to each fragment. Raises ConnectError.
        """
        merged, has_response, byte_count = feed_pb2.SubscribeResponse(), False, 0
        self.fragmented_transfers = []
        backlog_timeout = 0 if self._events.empty() else _BACKLOG_TIMEOUT
        while self._error is None and not (has_response and byte_count >= _MAX_BUFFERED_BYTES):
            try:
                event = self._events.get(timeout=backlog_timeout if has_response else timeout)
            except Empty:
                break
            if isinstance(event, proto.Error):
                self._error = event
                break
            byte_count += len(event) + _MESSAGE_OVERHEAD_BYTES
            self._credits.put(len(event) + _MESSAGE_OVERHEAD_BYTES)
            message = feed_pb2.SubscribeResponse.FromString(event)
            if fragment := message.commits_fragment:
                if not self._fragments:
                    self._first_fragment_time = time.monotonic()
                self._fragments += fragment
                continue
            if self._fragments:
                duration = time.monotonic() - self._first_fragment_time
                self.fragmented_transfers.append((len(self._fragments), duration))
            if message.member_addresses:
                merged.ClearField("member_addresses")
            merged.MergeFromString(bytes(self._fragments) + event)
            self._fragments, has_response = bytearray(), True
        if not has_response:
            if self._error is not None:
                raise ConnectError(self._error)
            raise _create_timeout_error(timeout)
        return merged

    def has_fragments(self) -> bool:
        """Whether part of the next response has arrived."""
        return bool(self._fragments)

    def close(self) -> None:
        self._credits.put(None)
        self._channel.close()
        self._finalizer.detach()
