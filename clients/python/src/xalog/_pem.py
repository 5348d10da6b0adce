"""Separates a PEM file's sections from its comments, by the rules of crates/xalog-tls/src/pem_sections.rs."""

from __future__ import annotations

import re
import ssl
from functools import lru_cache

_MARKER = re.compile(r"-----(BEGIN|END) (.*?)-----\s*")
# With an END marker too, the comment character may apply only to the previous section.
_COMMENTED_BEGIN_MARKER = re.compile(r"(?!.*-----END )[^A-Za-z0-9-].*-----BEGIN ")


def _split_sections(text: str) -> list[tuple[str, str]]:
    """Returns each section's label and text.

    A marker counts at the start of a line, after any indentation, or after another marker: joined files may
    lack the newline between them.
    """
    sections: list[tuple[str, str]] = []
    open_label: str | None = None
    body, is_commented = "", False
    for line in map(str.strip, re.split(r"[\r\n]", text)):
        while marker := _MARKER.match(line):
            kind, label = marker.groups()
            if open_label is not None:
                if (kind, label) != ("END", open_label):
                    raise ValueError(f"has a section {open_label!r} without an -----END line")
                sections.append((label, f"-----BEGIN {label}-----\n{body}-----END {label}-----\n"))
            elif kind == "END" and not is_commented:
                raise ValueError(f"has a section {label!r} without a -----BEGIN line")
            open_label = label if kind == "BEGIN" else None
            line, body, is_commented = line[marker.end() :], "", False
        if open_label is not None and line:
            body += f"{line}\n"
        elif "-----BEGIN " in line or "-----END " in line:
            is_commented = bool(_COMMENTED_BEGIN_MARKER.match(line))
    if open_label is not None:
        raise ValueError(f"has a section {open_label!r} without an -----END line")
    return sections


def _check_certificate(label: str, text: str) -> None:
    """gRPC silently drops the first certificate that it cannot parse, and all later ones."""
    if label != "CERTIFICATE":
        raise ValueError(f"has a section {label!r}; `openssl x509` converts it to a CERTIFICATE")
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(cadata=text)
    except ssl.SSLError as error:
        raise ValueError(f"has a certificate that cannot be parsed: {error}") from None


# Each new connection decodes the files, and a system's bundle has over a hundred certificates.
@lru_cache(maxsize=16)
def _decode_certificates(text: str) -> str:
    sections = [section for section in _split_sections(text) if section[0].endswith("CERTIFICATE")]
    for section in sections:
        _check_certificate(*section)
    return "".join(section_text for _, section_text in sections)


def decode_pem(content: bytes, label: str) -> bytes:
    """Returns the sections whose label ends with `label`. A ValueError's message follows the file's name."""
    # PEM is ASCII. Windows tools add a byte order mark or use UTF-16, also when they append to UTF-8.
    text = content.decode("ascii", errors="ignore").replace("\0", "")
    if label == "CERTIFICATE":
        text = _decode_certificates(text)
    else:
        text = "".join(section for name, section in _split_sections(text) if name.endswith(label))
    if not text:
        raise ValueError(f"contains no PEM {label} section")
    return text.encode()
