"""Verifies a node's certificate with `ssl`, in a handshake that precedes gRPC's connection.

gRPC accepts a common name in place of a subjectAltName, and has no option against that. So a channel trusts
no authority, but only the certificate that has passed this check, whose key the peer must then have.
"""

from __future__ import annotations

import errno
import ipaddress
import re
import selectors
import socket
import ssl
import struct
import sys
import time
from collections import deque
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache

from xalog._errors import ConnectError, create_unavailable, raise_if_handler_error

# The next IP address is tried after this long without a result, as in RFC 8305.
_NEXT_ADDRESS_DELAY = 0.25
_RECEIVE_BUFFER_SIZE = 1 << 16
# A node logs a closed handshake as a rejection, but not a reset one.
_RESET_ON_CLOSE = struct.pack("HH" if sys.platform == "win32" else "ii", 1, 0)
# The first field of a TBSCertificate, in DER.
_VERSION_1_FIELD, _VERSION_3_FIELD = bytes.fromhex("a003020100"), bytes.fromhex("a003020102")
# By part of OpenSSL's message, which does not say that it also checks the trust anchor, unlike rustls.
_VIOLATED_REQUIREMENTS = {
    "invalid CA certificate": "each issuer needs basicConstraints=CA:TRUE, and keyCertSign in any keyUsage",
    "certificate purpose": "each certificate needs serverAuth in any extendedKeyUsage",
    "unhandled critical extension": "no certificate may have an unknown critical extension",
}


@dataclass(frozen=True)
class VerifiedNode:
    target: str
    """The IP address that has presented the certificate, in gRPC's syntax."""
    certificate_pem: bytes


def _is_authority(certificate: bytes) -> bool:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(cadata=certificate)
    return context.cert_store_stats()["x509_ca"] > 0


@lru_cache(maxsize=16)
def _downgrade_roots(authorities: bytes) -> bytes:
    """OpenSSL accepts a root without basicConstraints only in version 1, and BoringSSL and rustls in any.

    Nobody verifies a root's own signature. A certificate that OpenSSL accepts as an issuer stays unchanged.
    """
    text = authorities.decode()
    for section in re.findall(f"{ssl.PEM_HEADER}.*?{ssl.PEM_FOOTER}", text, re.DOTALL):
        certificate = ssl.PEM_cert_to_DER_cert(section)
        downgraded = certificate.replace(_VERSION_3_FIELD, _VERSION_1_FIELD, 1)
        with suppress(ssl.SSLError):
            if not _is_authority(certificate) and _is_authority(downgraded):
                text = text.replace(section, ssl.DER_cert_to_PEM_cert(downgraded).strip())
    return text.encode()


@lru_cache(maxsize=16)
def _create_context(authorities: bytes, checks_hostname: bool) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = checks_hostname
    context.hostname_checks_common_name = False
    # An intermediate authority may be trusted without its root.
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    # Only in TLS 1.3 does the client's handshake end before the server needs the client's certificate.
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.set_alpn_protocols(["h2"])
    context.load_verify_locations(cadata=authorities.decode())
    return context


class _Handshake:
    def __init__(self, context: ssl.SSLContext, host: str, ip_address: str) -> None:
        """ip_address is `[IPV6]:PORT`."""
        self.context, self.ip_address = context, ip_address
        self._input, self._output = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._session = context.wrap_bio(self._input, self._output, server_hostname=host.removesuffix("."))
        self._is_connected = False
        ipv6_text, _, port = ip_address.removeprefix("[").partition("]:")
        ipv4_address = ipaddress.IPv6Address(ipv6_text).ipv4_mapped
        self.socket = socket.socket(socket.AF_INET if ipv4_address else socket.AF_INET6)
        try:
            self.socket.setblocking(False)
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
            with suppress(BlockingIOError):
                self.socket.connect((str(ipv4_address or ipv6_text), int(port)))
        except BaseException:
            self.socket.close()
            raise

    def exchange_bytes(self) -> bytes | None:
        """For a socket that is ready. Returns the certificate in DER, once it is verified."""
        if self._is_connected:
            data = self.socket.recv(_RECEIVE_BUFFER_SIZE)
            if not data:
                raise ConnectionError(
                    errno.ECONNRESET, "the node has closed the connection; does it use TLS?"
                )
            self._input.write(data)
        self._is_connected = True
        try:
            self._session.do_handshake()
        except ssl.SSLWantReadError:
            # A ClientHello fits in an empty send buffer. The call also reports a failed connect.
            self.socket.sendall(self._output.read())
            return None
        except ssl.SSLError:
            # The node logs the alert.
            with suppress(OSError):
                self.socket.sendall(self._output.read())
            raise
        # gRPC matches the host too, and ignores the common name beside a DNS name.
        if not self._session.context.check_hostname:
            names = (self._session.getpeercert() or {}).get("subjectAltName", ())
            if not any(name[0] == "DNS" for name in names):
                raise ConnectionError(errno.EPROTO, "the certificate's subjectAltName has no DNS name")
        return self._session.getpeercert(binary_form=True)


class CertificateCheck:
    """Has no thread, so the caller decides how long to wait, and a fork finds no handshake half done."""

    def __init__(self, authorities: bytes, host: str, target: str) -> None:
        """target is a result of `HostCache.resolve_target`."""
        # OpenSSL matches no wildcard to a name with an underscore.
        self._context, self._host = _create_context(authorities, checks_hostname="_" not in host), host
        self._authorities = authorities
        self._untried_addresses = deque(target.removeprefix("ipv6:").split(","))
        self._next_start_time = 0.0
        self._handshakes: list[_Handshake] = []
        self._failures: list[str] = []
        self._selector = selectors.DefaultSelector()

    def poll_result(self, timeout: float) -> VerifiedNode | None:
        """Waits for at most timeout. Raises ConnectError once every IP address has failed."""
        self._start_due_handshakes()
        if not self._handshakes:
            raise ConnectError(create_unavailable("; ".join(self._failures)))
        if self._untried_addresses:
            timeout = min(timeout, self._next_start_time - time.monotonic())
        for key, _ in self._selector.select(timeout):
            handshake: _Handshake = key.data
            try:
                if certificate := handshake.exchange_bytes():
                    pem = ssl.DER_cert_to_PEM_cert(certificate)
                    return VerifiedNode(f"ipv6:{handshake.ip_address}", pem.encode())
                self._selector.modify(handshake.socket, selectors.EVENT_READ, handshake)
            except OSError as error:
                raise_if_handler_error(error)
                self._record_failure(handshake.ip_address, error)
                self._selector.unregister(handshake.socket)
                self._handshakes.remove(handshake)
                handshake.socket.close()
                if isinstance(error, ssl.SSLCertVerificationError):
                    self._retry_with_downgraded_roots(handshake)
        return None

    def close_sockets(self) -> None:
        for handshake in self._handshakes:
            handshake.socket.close()
        self._selector.close()

    def _retry_with_downgraded_roots(self, failed: _Handshake) -> None:
        """Only after a failure, because a self-signed node's certificate must equal its trusted copy."""
        if (authorities := _downgrade_roots(self._authorities)) != self._authorities:
            self._authorities = authorities
            self._context = _create_context(authorities, checks_hostname=self._context.check_hostname)
        if self._context is not failed.context:
            self._untried_addresses.appendleft(failed.ip_address)

    def _start_due_handshakes(self) -> None:
        while self._untried_addresses and time.monotonic() >= self._next_start_time:
            ip_address = self._untried_addresses.popleft()
            try:
                handshake = _Handshake(self._context, self._host, ip_address)
            except (OSError, ValueError) as error:
                raise_if_handler_error(error)
                self._record_failure(ip_address, error)
            else:
                self._handshakes.append(handshake)
                self._selector.register(handshake.socket, selectors.EVENT_WRITE, handshake)
                self._next_start_time = time.monotonic() + _NEXT_ADDRESS_DELAY

    def _record_failure(self, ip_address: str, error: Exception) -> None:
        message = f"cannot connect to {ip_address} with TLS: {error}"
        for cause, requirement in _VIOLATED_REQUIREMENTS.items():
            if cause in str(error):
                message += f": in the node's chain, including its authority in tls.ca, {requirement}"
        self._failures.append(message)
        self._next_start_time = 0.0
