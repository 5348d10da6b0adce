"""Opens gRPC channels with the latest TLS files and IP addresses."""

from __future__ import annotations

import logging
import os
import socket
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import grpc

from xalog._certificate_check import CertificateCheck, VerifiedNode
from xalog._errors import raise_if_handler_error
from xalog._hosts import HostCache
from xalog._pem import decode_pem

_LOGGER = logging.getLogger("xalog")
_MAX_CLIENT_NAME_LENGTH = 120
_CANCELLATION_CHECK_INTERVAL = 0.02
_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    # By default a new channel would share the reconnection backoff of others.
    ("grpc.use_local_subchannel_pool", 1),
    # http_proxy is for the internet, and the other clients ignore it too.
    ("grpc.enable_http_proxy", 0),
]


@dataclass(frozen=True)
class TlsFiles:
    """PEM files for mutual TLS. `ca` has the authorities that may sign the node's certificate.

    Each new connection reads them again.
    """

    certificate: str | os.PathLike[str]
    key: str | os.PathLike[str]
    ca: str | os.PathLike[str]


def _read_pem(tls: TlsFiles, name: str, label: str) -> bytes:
    # gRPC reports a wrong file only in its log, at the first connection.
    path = Path(getattr(tls, name))
    try:
        return decode_pem(path.read_bytes(), label)
    except ValueError as error:
        raise ValueError(f"tls.{name} {str(path)!r} {error}") from None


def _read_authorities(tls: TlsFiles) -> bytes:
    return _read_pem(tls, "ca", "CERTIFICATE")


def _read_identity(tls: TlsFiles) -> tuple[bytes, bytes]:
    return _read_pem(tls, "key", "PRIVATE KEY"), _read_pem(tls, "certificate", "CERTIFICATE")


@cache
def _keep_grpc_initialized(process_id: int) -> grpc.Channel:
    """Returns a channel that never connects and is never closed.

    gRPC shuts down in the background when its last channel closes, as it does before a fork. If the two
    overlap, it loses track of a thread, for which a later fork waits for ever.
    """
    return grpc.insecure_channel("dns:///localhost")


def _get_program_name() -> str:
    path = Path(sys.argv[0] if sys.argv else "")
    return (path.parent.name if path.name == "__main__.py" else path.name) or "python"


@dataclass(frozen=True)
class _InsecureOpening:
    open_channel: Callable[[], grpc.Channel]

    def poll_channel(self, _timeout: float) -> grpc.Channel | None:
        return self.open_channel()

    def close_sockets(self) -> None:
        pass


@dataclass(frozen=True)
class _SecureOpening:
    check: CertificateCheck
    open_channel: Callable[[VerifiedNode], grpc.Channel]

    def poll_channel(self, timeout: float) -> grpc.Channel | None:
        node = self.check.poll_result(timeout)
        return self.open_channel(node) if node else None

    def close_sockets(self) -> None:
        self.check.close_sockets()


ChannelOpening = _InsecureOpening | _SecureOpening
"""Is polled until it returns a channel or raises ConnectError, and is then closed."""


class ChannelFactory:
    def __init__(self, tls: TlsFiles | None, application_name: str | None = None) -> None:
        if not isinstance(application_name, str | None):
            raise TypeError(f"application_name is {application_name!r}; expected a str")
        self._application_name = application_name or _get_program_name()
        self.hosts = HostCache()
        self._authorities = _read_authorities(tls) if tls else b""
        self._authority_error = ""
        self._identity = _read_identity(tls) if tls else (b"", b"")
        # The application may change its working directory.
        self._tls = (
            TlsFiles(*(Path(path).absolute() for path in (tls.certificate, tls.key, tls.ca))) if tls else None
        )

    def build_metadata(self) -> tuple[tuple[str, bytes]]:
        """Names this process to operators. After a fork, it has another ID."""
        name = f"{os.getpid()}@{socket.gethostname()}/{self._application_name}"
        truncated_name = name.encode(errors="replace")[:_MAX_CLIENT_NAME_LENGTH].decode(errors="ignore")
        return (("xalog-client-name-bin", truncated_name.encode()),)

    def start_opening(self, address: str) -> ChannelOpening:
        """Raises ConnectError if the host has no IP address."""
        _keep_grpc_initialized(os.getpid())
        target = self.hosts.resolve_target(address)
        options = [*_CHANNEL_OPTIONS, ("grpc.default_authority", address)]
        if not self._tls:
            return _InsecureOpening(lambda: grpc.insecure_channel(target, options))
        # A renewal may be writing a file, or the application may have deleted its temporary ones.
        try:
            self._identity = _read_identity(self._tls)
        except (OSError, ValueError) as error:
            raise_if_handler_error(error)
        # The removal of an authority takes effect even while the certificate or the key is unusable.
        try:
            self._authorities, self._authority_error = _read_authorities(self._tls), ""
        except OSError as error:
            raise_if_handler_error(error)
        except ValueError as error:
            if str(error) != self._authority_error:
                self._authority_error = str(error)
                _LOGGER.warning("the previous TLS authorities stay in use: %s", error)
        # The certificate must have the host's name, and not its IP address.
        host, identity = address.rpartition(":")[0].strip("[]"), self._identity
        options.append(("grpc.ssl_target_name_override", host))

        def open_secure_channel(node: VerifiedNode) -> grpc.Channel:
            credentials = grpc.ssl_channel_credentials(node.certificate_pem, *identity)
            return grpc.secure_channel(node.target, credentials, options)

        return _SecureOpening(CertificateCheck(self._authorities, host, target), open_secure_channel)

    def open_channel(
        self, address: str, timeout: float, should_continue: Callable[[], bool] = lambda: True
    ) -> grpc.Channel | None:
        """Returns None if the node has not answered in time. Raises ConnectError."""
        opening = self.start_opening(address)
        deadline = time.monotonic() + timeout
        try:
            while not (channel := opening.poll_channel(_CANCELLATION_CHECK_INTERVAL)):
                if time.monotonic() >= deadline or not should_continue():
                    break
            return channel
        finally:
            opening.close_sockets()
