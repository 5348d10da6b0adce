"""Branch identifiers and states."""

from __future__ import annotations

import enum
import re
from dataclasses import dataclass

from xalog.v1 import xalog_pb2 as proto

_MAX_PART_SIZE = 64
_LITERAL_PART = re.compile(rb"(?!0x)[A-Za-z0-9._-]*")


class BranchState(enum.Enum):
    UNKNOWN = proto.BRANCH_STATE_UNSPECIFIED
    ACTIVE = proto.BRANCH_STATE_ACTIVE
    PREPARED = proto.BRANCH_STATE_PREPARED
    COMMITTED = proto.BRANCH_STATE_COMMITTED
    ROLLED_BACK = proto.BRANCH_STATE_ROLLED_BACK
    READ_ONLY = proto.BRANCH_STATE_READ_ONLY
    RENAMED = proto.BRANCH_STATE_RENAMED


@dataclass(frozen=True)
class Xid:
    """An X/Open branch identifier. `str` and `parse` use the command line's form."""

    format_id: int
    global_transaction_id: bytes
    branch_qualifier: bytes = b""

    def __post_init__(self) -> None:
        if self.format_id == -1 or not -(2**31) <= self.format_id < 2**31:
            raise ValueError(f"format_id is {self.format_id}; expected a 32-bit integer other than -1")
        for name, minimum_size in (("global_transaction_id", 1), ("branch_qualifier", 0)):
            part = getattr(self, name)
            if not isinstance(part, bytes):
                raise TypeError(f"{name} is {type(part).__name__}; expected bytes")
            if not minimum_size <= len(part) <= _MAX_PART_SIZE:
                raise ValueError(f"{name} has {len(part)} bytes; expected {minimum_size} to {_MAX_PART_SIZE}")

    @classmethod
    def parse(cls, text: str) -> Xid:
        try:
            format_id, global_transaction_id, branch_qualifier = text.strip().split(":")
            return cls(int(format_id), _parse_part(global_transaction_id), _parse_part(branch_qualifier))
        except ValueError as error:
            raise ValueError(
                f"XID {text!r} is not a valid FORMAT_ID:GLOBAL_TRANSACTION_ID:BRANCH_QUALIFIER: {error}"
            ) from None

    def __str__(self) -> str:
        parts = (self.global_transaction_id, self.branch_qualifier)
        return ":".join([str(self.format_id), *map(_format_part, parts)])


def _parse_part(text: str) -> bytes:
    return bytes.fromhex(text[2:]) if text.startswith("0x") else text.encode()


def _format_part(part: bytes) -> str:
    return part.decode() if _LITERAL_PART.fullmatch(part) else f"0x{part.hex()}"


def encode_xid(xid: Xid) -> proto.Xid:
    return proto.Xid(
        format_id=xid.format_id,
        global_transaction_id=xid.global_transaction_id,
        branch_qualifier=xid.branch_qualifier,
    )


def decode_xid(message: proto.Xid) -> Xid:
    return Xid(message.format_id, message.global_transaction_id, message.branch_qualifier)
