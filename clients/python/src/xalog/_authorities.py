"""Keeps gRPC from accepting a node's certificate by its common name.

gRPC falls back to that name if a certificate has no subjectAltName, and has no option against it. Its
BoringSSL refuses such a certificate under an authority with name constraints, and verifies no signature of
the last authority of a chain. So each such authority gets a constraint that excludes no real name.
See journal/bugs/python-accepts-common-name.md.
"""

from __future__ import annotations

import base64
import re
from functools import lru_cache
from typing import NamedTuple

_OCTET_STRING, _OBJECT_IDENTIFIER, _SEQUENCE = 0x04, 0x06, 0x30
_VERSION, _EXCLUDED_SUBTREES, _EXTENSIONS, _DNS_NAME = 0xA0, 0xA1, 0xA3, 0x82
_BASIC_CONSTRAINTS_OID, _NAME_CONSTRAINTS_OID = b"\x55\x1d\x13", b"\x55\x1d\x1e"
_VERSION_3, _TRUE = b"\x02\x01\x02", b"\x01\x01\xff"
_CERTIFICATE_BODY = re.compile(rb"(?<=-----BEGIN CERTIFICATE-----\n)[^-]+")


class _Element(NamedTuple):
    """One value in DER."""

    tag: int
    content: bytes


def _decode_elements(der: bytes) -> list[_Element]:
    elements, offset = [], 0
    while offset < len(der):
        tag, length = der[offset : offset + 2]
        start = offset + 2
        if length >= 0x80:
            start += length - 0x80
            length = int.from_bytes(der[offset + 2 : start], "big")
        offset = start + length
        elements.append(_Element(tag, der[start:offset]))
    return elements


def _encode_element(tag: int, *parts: bytes) -> bytes:
    length = sum(map(len, parts))
    digits = length.to_bytes((length.bit_length() + 7) // 8, "big")
    prefix = [tag, length] if length < 0x80 else [tag, 0x80 + len(digits), *digits]
    return bytes(prefix) + b"".join(parts)


def _encode_sequence(elements: list[_Element]) -> bytes:
    return _encode_element(_SEQUENCE, *(_encode_element(*element) for element in elements))


def _create_extension(oid: bytes, content: bytes) -> _Element:
    value = _encode_element(_OCTET_STRING, _encode_element(_SEQUENCE, content))
    return _Element(_SEQUENCE, _encode_element(_OBJECT_IDENTIFIER, oid) + value)


class _Certificate:
    """Raises ValueError or IndexError for malformed DER."""

    def __init__(self, der: bytes) -> None:
        (certificate,) = _decode_elements(der)
        body, *self._signature = _decode_elements(certificate.content)
        self._fields = _decode_elements(body.content)
        self._extensions: list[_Element] = []
        if self._fields[0].tag != _VERSION:
            self._fields.insert(0, _Element(_VERSION, _VERSION_3))
        elif self._fields[-1].tag == _EXTENSIONS:
            (sequence,) = _decode_elements(self._fields.pop().content)
            self._extensions = _decode_elements(sequence.content)
        _, _, _, self.issuer, _, self.subject, *_ = self._fields
        # A self-signed certificate of version 1 is an authority without saying so.
        if body.content[0] != _VERSION and self.issuer == self.subject:
            self._extensions = [_create_extension(_BASIC_CONSTRAINTS_OID, _TRUE)]

    def is_unconstrained_authority(self) -> bool:
        extensions = (_decode_elements(extension.content) for extension in self._extensions)
        values = {parts[0].content: parts[-1].content for parts in extensions}
        return _TRUE in values.get(_BASIC_CONSTRAINTS_OID, b"") and _NAME_CONSTRAINTS_OID not in values

    def encode_with_constraint(self) -> bytes:
        subtree = _encode_element(_SEQUENCE, _encode_element(_DNS_NAME, b"excluded.xalog.invalid"))
        constraint = _create_extension(_NAME_CONSTRAINTS_OID, _encode_element(_EXCLUDED_SUBTREES, subtree))
        extensions = _Element(_EXTENSIONS, _encode_sequence([*self._extensions, constraint]))
        return _encode_sequence(
            [*_decode_elements(_encode_sequence([*self._fields, extensions])), *self._signature]
        )


# Each new connection reads the file, and a system's bundle has over a hundred certificates.
@lru_cache(maxsize=16)
def constrain_authorities(pem: bytes) -> bytes:
    """Takes the result of decode_pem, which has parsed each certificate."""
    try:
        certificates = {body: _Certificate(base64.b64decode(body)) for body in _CERTIFICATE_BODY.findall(pem)}
        subjects = {certificate.subject for certificate in certificates.values()}
        for body, certificate in certificates.items():
            ends_chain = certificate.issuer == certificate.subject or certificate.issuer not in subjects
            if ends_chain and certificate.is_unconstrained_authority():
                pem = pem.replace(body, base64.encodebytes(certificate.encode_with_constraint()))
    except (ValueError, IndexError):
        raise ValueError("tls.ca has a certificate that is not in DER") from None
    return pem
