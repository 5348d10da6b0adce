"""The calls to one store, with their timeouts."""

from __future__ import annotations

import codecs
import os
import re
import time
import weakref
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path
from typing import Any, TypeVar, cast

import grpc
from google.protobuf.message import Message

from xalog._connection import CLOSED_ERROR, Connection
from xalog._errors import ErrorCode, XalogError, decode_error
from xalog.v1 import xalog_pb2 as proto

_Response = TypeVar("_Response", bound=Message)

_RETRY_INTERVAL = 0.02
_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    # By default a new channel would share the reconnection backoff of others.
    ("grpc.use_local_subchannel_pool", 1),
]
# The field of MultiplexRequest for each request type. MultiplexResponse uses the same names.
_FIELD_NAMES = {
    field.message_type.name: field.name
    for field in proto.MultiplexRequest.DESCRIPTOR.fields
    if field.message_type
}


@dataclass(frozen=True)
class TlsFiles:
    """PEM files for mutual TLS. `ca` has the authorities that may sign the node's certificate."""

    certificate: str | os.PathLike[str]
    key: str | os.PathLike[str]
    ca: str | os.PathLike[str]


def _load_credentials(tls: TlsFiles) -> grpc.ChannelCredentials:
    # gRPC reports a wrong file only in its log, at the first connection.
    def read_pem(name: str, label: str) -> bytes:
        path = Path(getattr(tls, name))
        content = path.read_bytes()
        # Windows tools save PEM with a byte order mark, or as UTF-16.
        encoding = "utf-16" if content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) else "utf-8"
        content = path.read_text(encoding, errors="replace").replace("\ufeff", "").encode()
        if f"{label}-----".encode() not in content:
            raise ValueError(f"tls.{name} {str(path)!r} contains no PEM {label} section")
        return content

    return grpc.ssl_channel_credentials(
        root_certificates=read_pem("ca", "CERTIFICATE"),
        private_key=read_pem("key", "PRIVATE KEY"),
        certificate_chain=read_pem("certificate", "CERTIFICATE"),
    )


@cache
def _keep_grpc_initialized(process_id: int) -> grpc.Channel:
    """Returns a channel that never connects and is never closed.

    gRPC shuts down in the background when its last channel closes, as it does before a fork. If the two
    overlap, it loses track of a thread, for which a later fork waits for ever.
    """
    return grpc.insecure_channel("dns:///localhost")


def _open_channel(credentials: grpc.ChannelCredentials | None, address: str) -> grpc.Channel:
    _keep_grpc_initialized(os.getpid())
    # With the scheme, an address that a member reports can only be a host and a port.
    target = f"dns:///{address}"
    if credentials:
        return grpc.secure_channel(target, credentials, _CHANNEL_OPTIONS)
    return grpc.insecure_channel(target, _CHANNEL_OPTIONS)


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
    ) -> None:
        self._endpoint = endpoint.strip()
        if store_id is not None and not re.fullmatch("[0-9A-Fa-f]{32}", store_id.strip()):
            raise ValueError(f"store_id {store_id!r} is not 32 hexadecimal digits")
        convert_timeout("request_timeout", request_timeout)
        self._request_timeout = request_timeout
        self.lock_timeout_ms = convert_timeout("lock_timeout", lock_timeout, minimum_milliseconds=0)
        open_channel = partial(_open_channel, _load_credentials(tls) if tls else None)
        self._connection = Connection(endpoint, open_channel, bytes.fromhex(store_id or ""))
        # The connection's threads would otherwise outlive a client that was never closed.
        self.close = weakref.finalize(self, self._connection.close)
        # The application's own exit handlers may still use the client.
        self.close.atexit = False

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
        response = self._connection.run_request(_wrap_request(request), self._request_timeout + lock_timeout)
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
        deadline = time.monotonic() + self._request_timeout
        while True:
            try:
                return self.call(request, response_class)
            except XalogError as error:
                # Only an unknown XID gets STORAGE_FULL. It holds no locks, unlike its siblings.
                is_final = not error.retryable or error.code is ErrorCode.STORAGE_FULL
                if is_final or time.monotonic() >= deadline:
                    raise
            time.sleep(_RETRY_INTERVAL)
