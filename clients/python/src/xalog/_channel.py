"""Unary gRPC calls to one node."""

from __future__ import annotations

import os
import re
import time
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import grpc
from google.protobuf.message import Message

from xalog._errors import UnavailableError, decode_error
from xalog.v1 import xalog_pb2 as proto

_Response = TypeVar("_Response", bound=Message)

_RETRY_INTERVAL = 0.02
_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    # By default gRPC waits up to two minutes to reconnect, and shares that backoff between channels.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 500),
    ("grpc.use_local_subchannel_pool", 1),
]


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
        if f"{label}-----".encode() not in content:
            raise ValueError(f"tls.{name} {str(path)!r} contains no PEM {label} section")
        return content

    return grpc.ssl_channel_credentials(
        root_certificates=read_pem("ca", "CERTIFICATE"),
        private_key=read_pem("key", "PRIVATE KEY"),
        certificate_chain=read_pem("certificate", "CERTIFICATE"),
    )


def convert_timeout(name: str, seconds: float, *, minimum_milliseconds: int = 1) -> int:
    """Returns the timeout in milliseconds."""
    if not minimum_milliseconds <= seconds * 1000 < 2**31 - 1:
        raise ValueError(f"{name} is {seconds}; expected {minimum_milliseconds / 1000} to 2147483 seconds")
    return round(seconds * 1000)


class Channel:
    """Sends the store ID with every call, so that a node with a replaced disk never answers one."""

    def __init__(
        self,
        endpoint: str,
        store_id: str | None,
        tls: TlsFiles | None,
        request_timeout: float,
        lock_timeout: float,
    ) -> None:
        self._endpoint = endpoint.strip()
        match = re.fullmatch(r"(?:\[[0-9A-Fa-f:.]+\]|[\w.-]+):([0-9]+)", self._endpoint)
        if not match or not 0 < int(match[1]) < 2**16:
            raise ValueError(f"endpoint {endpoint!r} does not have the form HOST:PORT")
        if store_id is not None and not re.fullmatch("[0-9A-Fa-f]{32}", store_id.strip()):
            raise ValueError(f"store_id {store_id!r} is not 32 hexadecimal digits")
        self._store_id = store_id and store_id.strip().lower()
        request_timeout_ms = convert_timeout("request_timeout", request_timeout)
        self._request_timeout = request_timeout
        self.lock_timeout_ms = convert_timeout("lock_timeout", lock_timeout, minimum_milliseconds=0)
        # A deadline ends only its call. Pings replace a connection whose peer is gone.
        options = [
            *_CHANNEL_OPTIONS,
            ("grpc.keepalive_time_ms", request_timeout_ms // 4 + 1),
            ("grpc.keepalive_timeout_ms", request_timeout_ms),
            ("grpc.http2.ping_timeout_ms", request_timeout_ms),
            ("grpc.http2.max_pings_without_data", 0),
        ]
        self._channel = (
            grpc.secure_channel(self._endpoint, _load_credentials(tls), options)
            if tls
            else grpc.insecure_channel(self._endpoint, options)
        )

    def close(self) -> None:
        self._channel.close()

    def get_store_id(self) -> str:
        response = self._send_request("GetStoreInfo", proto.GetStoreInfoRequest(), proto.GetStoreInfoResponse)
        self._store_id = response.point.store_id.hex()
        return self._store_id

    def pin_store_id(self) -> None:
        """Asks the node for its store ID, unless one is pinned already."""
        if self._store_id is None:
            self.get_store_id()

    def call(self, method: str, request: Message, response_class: type[_Response]) -> _Response:
        self.pin_store_id()
        return self._send_request(method, request, response_class)

    def call_with_retries(self, method: str, request: Message, response_class: type[_Response]) -> _Response:
        """Resends an idempotent request until the request timeout has passed."""
        deadline = time.monotonic() + self._request_timeout
        while True:
            try:
                return self.call(method, request, response_class)
            except UnavailableError:
                if time.monotonic() >= deadline:
                    raise
            time.sleep(_RETRY_INTERVAL)

    def _send_request(self, method: str, request: Message, response_class: type[_Response]) -> _Response:
        send: grpc.UnaryUnaryMultiCallable[bytes, bytes] = self._channel.unary_unary(
            f"/xalog.v1.ResourceManager/{method}"
        )
        lock_timeout = self.lock_timeout_ms / 1000 if method in ("Execute", "Read") else 0
        try:
            response = send(
                request.SerializeToString(),
                timeout=self._request_timeout + lock_timeout,
                metadata=(("xalog-store-id", self._store_id),) if self._store_id else (),
            )
        except grpc.RpcError as failure:
            raise decode_error(_extract_error(failure), self._endpoint) from None
        return response_class.FromString(response)


def _extract_error(failure: grpc.RpcError) -> proto.Error:
    for name, value in failure.trailing_metadata() or ():  # type: ignore[misc]
        if name == "xalog-error-bin":  # type: ignore[has-type]
            return proto.Error.FromString(value)  # type: ignore[has-type]
    # The node's gRPC layer refuses an oversized message with this status.
    if failure.code() is grpc.StatusCode.OUT_OF_RANGE:
        return proto.Error(code=proto.ERROR_CODE_INVALID_ARGUMENT, message=failure.details())
    return proto.Error(code=proto.ERROR_CODE_UNAVAILABLE, message=failure.details(), retryable=True)
