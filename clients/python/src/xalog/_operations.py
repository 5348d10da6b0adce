"""Builds the protocol's operations, for single calls and for batches."""

from __future__ import annotations

import operator

from xalog.v1 import xalog_pb2 as proto


def check_bytes(name: str, value: object) -> bytes:
    """protobuf would silently take None for an empty value."""
    if not isinstance(value, bytes):
        raise TypeError(f"{name} is {type(value).__name__}; expected bytes")
    return value


def build_get(key: bytes, *, for_update: bool = False, read_committed: bool = False) -> proto.Operation:
    get = proto.Get(key=check_bytes("key", key), for_update=for_update, read_committed=read_committed)
    return proto.Operation(get=get)


def build_put(key: bytes, value: bytes) -> proto.Operation:
    return proto.Operation(put=proto.Put(key=check_bytes("key", key), value=check_bytes("value", value)))


def build_delete(key: bytes) -> proto.Operation:
    return proto.Operation(delete=proto.Delete(key=check_bytes("key", key)))


def build_add(key: bytes, delta: int, minimum: int | None) -> proto.Operation:
    add = proto.Add(key=check_bytes("key", key), delta=operator.index(delta), minimum=minimum)
    return proto.Operation(add=add)


def build_increment(key: bytes, delta: int, minimum: int | None, maximum: int | None) -> proto.Operation:
    increment = proto.Increment(
        key=check_bytes("key", key), delta=operator.index(delta), minimum=minimum, maximum=maximum
    )
    return proto.Operation(increment=increment)


def build_check(key: bytes, expected_value: bytes | None) -> proto.Operation:
    return proto.Operation(check=proto.Check(key=check_bytes("key", key), expected_value=expected_value))


def decode_value(result: proto.OperationResult) -> bytes | None:
    return result.value if result.HasField("value") else None


def decode_sum(result: proto.OperationResult) -> int:
    return int.from_bytes(result.value, "big", signed=True)


class OperationBatch:
    """Operations that a transaction's or a branch's `execute` runs in their order, in one round trip.

    The methods have the meanings of a transaction's, and send nothing. A batch can be executed repeatedly.
    """

    def __init__(self) -> None:
        self._operations: list[proto.Operation] = []

    def __len__(self) -> int:
        return len(self._operations)

    def get(self, key: bytes, *, read_committed: bool = False) -> None:
        self._operations.append(build_get(key, read_committed=read_committed))

    def get_for_update(self, key: bytes) -> None:
        self._operations.append(build_get(key, for_update=True))

    def put(self, key: bytes, value: bytes) -> None:
        self._operations.append(build_put(key, value))

    def delete(self, key: bytes) -> None:
        self._operations.append(build_delete(key))

    def add(self, key: bytes, delta: int, *, minimum: int | None = None) -> None:
        self._operations.append(build_add(key, delta, minimum))

    def increment(
        self, key: bytes, delta: int, *, minimum: int | None = None, maximum: int | None = None
    ) -> None:
        self._operations.append(build_increment(key, delta, minimum, maximum))

    def check(self, key: bytes, expected_value: bytes | None) -> None:
        self._operations.append(build_check(key, expected_value))
