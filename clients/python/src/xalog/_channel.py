"""The calls to one store, with their timeouts."""

from __future__ import annotations

import re
import time
import weakref
from collections.abc import Callable, Sequence
from typing import Any, TypeVar, cast

from google.protobuf.message import Message

from xalog._connection import CLOSED_ERROR, Connection
from xalog._errors import ErrorCode, XalogError, create_unavailable, decode_error
from xalog._stream import ResponseCallback
from xalog._transport import ChannelFactory, TlsFiles
from xalog.v1 import xalog_pb2 as proto

_Response = TypeVar("_Response", bound=Message)

_RETRY_INTERVAL = 0.02
# The field of MultiplexRequest for each request type. MultiplexResponse uses the same names.
_FIELD_NAMES = {
    field.message_type.name: field.name
    for field in proto.MultiplexRequest.DESCRIPTOR.fields
    if field.message_type
}


def _wrap_request(request: Message) -> proto.MultiplexRequest:
    fields: dict[str, Any] = {_FIELD_NAMES[request.DESCRIPTOR.name]: request}
    return proto.MultiplexRequest(**fields)


def convert_timeout(name: str, seconds: float, *, minimum_milliseconds: int = 1) -> int:
    """Returns the timeout in milliseconds."""
    if not minimum_milliseconds <= seconds * 1000 < 2**31 - 1:
        raise ValueError(f"{name} is {seconds}; expected {minimum_milliseconds / 1000} to 2147483 seconds")
    return round(seconds * 1000)


class Channel:
    def __init__(
        self,
        endpoint: str,
        store_id: str | None,
        tls: TlsFiles | None,
        request_timeout: float,
        lock_timeout: float,
        *,
        application_name: str | None,
    ) -> None:
        if store_id is not None and not re.fullmatch("[0-9A-Fa-f]{32}", store_id.strip()):
            raise ValueError(f"store_id {store_id!r} is not 32 hexadecimal digits")
        convert_timeout("request_timeout", request_timeout)
        self.request_timeout = request_timeout
        self.lock_timeout_ms = convert_timeout("lock_timeout", lock_timeout, minimum_milliseconds=0)
        channel_factory = ChannelFactory(tls, application_name)
        self._connection = Connection(endpoint, channel_factory, bytes.fromhex(store_id or ""))
        # The connection's threads would otherwise outlive a client that was never closed.
        self.close = weakref.finalize(self, self._connection.close)
        # The application's own exit handlers may still use the client.
        self.close.atexit = False

    @property
    def _endpoint(self) -> str:
        return "+".join(self._connection.members.configured_addresses)

    def set_address_source(self, list_addresses: Callable[[], Sequence[str]]) -> None:
        """Each later attempt to connect uses its result instead of the endpoint."""
        self._connection.members.address_source = list_addresses

    def get_store_id(self) -> str:
        return self.call(proto.GetStoreInfoRequest(), proto.GetStoreInfoResponse).point.store_id.hex()

    def pin_store_id(self) -> None:
        """Asks the node for its store ID, unless one is pinned already."""
        if self._connection.is_closed:
            raise decode_error(CLOSED_ERROR, self._endpoint)
        if not self._connection.store_id:
            self.get_store_id()

    def try_call(self, request: Message, response_class: type[_Response]) -> _Response | XalogError:
        """Returns the request's error, which the caller can then tell from a signal handler's exception."""
        name = _FIELD_NAMES[request.DESCRIPTOR.name]
        lock_timeout = self.lock_timeout_ms / 1000 if name in ("execute", "read") else 0
        response = self._connection.run_request(_wrap_request(request), self.request_timeout + lock_timeout)
        return self._unwrap_response(response, name, response_class)

    def connect_to_leader(self) -> None:
        if not self._connection.get_open_stream():
            self.get_store_id()

    def start_call(
        self, request: Message, response_class: type[_Response], observer: ResponseCallback | None = None
    ) -> Callable[[], _Response | XalogError]:
        """Sends request once, on the stream of `connect_to_leader`. See `Stream.start_request`."""
        stream = self._connection.get_open_stream()
        if stream is None:
            return lambda: decode_error(create_unavailable("the stream has closed"), self._endpoint)
        wait_for_response = stream.start_request(_wrap_request(request), self.request_timeout, observer)

        def wait_for_result() -> _Response | XalogError:
            response = wait_for_response()
            if self._connection.members.record_leader_hint(response.error):
                return decode_error(create_unavailable("the node no longer leads"), self._endpoint)
            return self._unwrap_response(response, _FIELD_NAMES[request.DESCRIPTOR.name], response_class)

        return wait_for_result

    def _unwrap_response(
        self, response: proto.MultiplexResponse, name: str, _response_class: type[_Response]
    ) -> _Response | XalogError:
        if not response.HasField(name):
            return decode_error(response.error, self._endpoint)
        return cast(_Response, getattr(response, name))

    def call(self, request: Message, response_class: type[_Response]) -> _Response:
        result = self.try_call(request, response_class)
        if isinstance(result, XalogError):
            raise result
        return result

    def send_without_waiting(self, request: Message) -> None:
        """Does nothing if no stream is open."""
        if stream := self._connection.get_open_stream():
            stream.send_request(_wrap_request(request), lambda _: None)

    def call_with_retries(self, request: Message, response_class: type[_Response]) -> _Response:
        """Resends an idempotent request until the request timeout has passed."""
        deadline = time.monotonic() + self.request_timeout
        while True:
            try:
                return self.call(request, response_class)
            except XalogError as error:
                # Only an unknown XID gets STORAGE_FULL. It holds no locks, unlike its siblings.
                is_final = not error.retryable or error.code is ErrorCode.STORAGE_FULL
                if is_final or time.monotonic() >= deadline:
                    raise
            time.sleep(_RETRY_INTERVAL)
