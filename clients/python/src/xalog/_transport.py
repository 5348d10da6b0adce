"""Opens gRPC channels with the latest TLS files and IP addresses."""

from __future__ import annotations

import logging
import os
import socket
import sys
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import grpc

from xalog._hosts import HostCache
from xalog._pem import decode_pem

_LOGGER = logging.getLogger("xalog")
_MAX_CLIENT_NAME_LENGTH = 120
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

    def open_channel(self, address: str) -> grpc.Channel:
        """Raises ConnectError if the host has no IP address."""
        _keep_grpc_initialized(os.getpid())
        target = self.hosts.resolve_target(address)
        options = [*_CHANNEL_OPTIONS, ("grpc.default_authority", address)]
        if not self._tls:
            return grpc.insecure_channel(target, options)
        # A renewal may be writing a file, or the application may have deleted its temporary ones.
        with suppress(OSError, ValueError):
            self._identity = _read_identity(self._tls)
        # The removal of an authority takes effect even while the certificate or the key is unusable.
        try:
            self._authorities, self._authority_error = _read_authorities(self._tls), ""
        except OSError:
            pass
        except ValueError as error:
            if str(error) != self._authority_error:
                self._authority_error = str(error)
                _LOGGER.warning("the previous TLS authorities stay in use: %s", error)
        # The certificate must have the host's name, and not its IP address.
        options.append(("grpc.ssl_target_name_override", address.rpartition(":")[0].strip("[]")))
        return grpc.secure_channel(
            target, grpc.ssl_channel_credentials(self._authorities, *self._identity), options
        )
