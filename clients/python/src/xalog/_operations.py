"""Builds the protocol's operations, for single calls and for batches."""

from __future__ import annotations

import operator
from collections.abc import Iterable
from dataclasses import KW_ONLY, dataclass

from xalog.v1 import xalog_pb2 as proto

# protobuf and gRPC copy a request several times, and each copy of a large one gets new pages.
_REQUEST_VALUE_SIZE = 1 << 20


@dataclass(frozen=True)
class FieldAdd:
    """Like `increment`, on the big-endian signed integer in the 8 bytes at offset."""

    offset: int
    delta: int
    _: KW_ONLY
    minimum: int | None = None
    maximum: int | None = None


@dataclass(frozen=True)
class FieldCheck:
    """Requires that the bytes at offset equal expected_value. They keep it until the transaction ends."""

    offset: int
    expected_value: bytes


def check_bytes(name: str, value: object) -> bytes:
    """protobuf would silently take None for an empty value."""
    if not isinstance(value, bytes):
        raise TypeError(f"{name} is {type(value).__name__}; expected bytes")
    return value


def build_get(key: bytes, *, for_update: bool = False, read_committed: bool = False) -> proto.Operation:
    get = proto.Get(key=check_bytes("key", key), for_update=for_update, read_committed=read_committed)
    return proto.Operation(get=get)


def build_ranged_get(key: bytes, ranges: Iterable[tuple[int, int]], read_committed: bool) -> proto.Operation:
    operation = build_get(key, read_committed=read_committed)
    for offset, length in ranges:
        operation.get.ranges.add(offset=operator.index(offset), length=operator.index(length))
    # The node would return the whole value.
    if not operation.get.ranges:
        raise ValueError("ranges is empty; expected at least 1 (offset, length)")
    return operation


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


def _build_field(field: FieldAdd | FieldCheck) -> proto.FieldOperation:
    if isinstance(field, FieldAdd):
        offset, delta = operator.index(field.offset), operator.index(field.delta)
        add = proto.FieldAdd(offset=offset, delta=delta, minimum=field.minimum, maximum=field.maximum)
        return proto.FieldOperation(add=add)
    if isinstance(field, FieldCheck):
        expected_value = check_bytes("expected_value", field.expected_value)
        check = proto.FieldCheck(offset=operator.index(field.offset), expected_value=expected_value)
        return proto.FieldOperation(check=check)
    raise TypeError(f"a field is {type(field).__name__}; expected FieldAdd or FieldCheck")


def build_update(key: bytes, fields: Iterable[FieldAdd | FieldCheck]) -> proto.Operation:
    update = proto.Update(key=check_bytes("key", key), fields=[_build_field(field) for field in fields])
    return proto.Operation(update=update)


def build_check(key: bytes, expected_value: bytes | None) -> proto.Operation:
    return proto.Operation(check=proto.Check(key=check_bytes("key", key), expected_value=expected_value))


def decode_value(result: proto.OperationResult) -> bytes | None:
    return result.value if result.HasField("value") else None


def decode_sum(result: proto.OperationResult) -> int:
    return int.from_bytes(result.value, "big", signed=True)


class OperationBatch:
    """Operations that a transaction's or a branch's `execute` runs in their order.

    They take one round trip for each MiB of values. The methods have the meanings of a transaction's,
    and send nothing. A batch can be executed repeatedly.
    """

    def __init__(self) -> None:
        self._requests: list[list[proto.Operation]] = [[]]
        self._last_request_size = 0

    def __len__(self) -> int:
        return sum(map(len, self._requests))

    def _append_operation(self, operation: proto.Operation, value_size: int = 0) -> None:
        if self._last_request_size and self._last_request_size + value_size > _REQUEST_VALUE_SIZE:
            self._requests.append([])
            self._last_request_size = 0
        self._requests[-1].append(operation)
        self._last_request_size += value_size

    def get(self, key: bytes, *, read_committed: bool = False) -> None:
        self._append_operation(build_get(key, read_committed=read_committed))

    def get_ranges(self, key: bytes, *ranges: tuple[int, int], read_committed: bool = False) -> None:
        self._append_operation(build_ranged_get(key, ranges, read_committed))

    def get_for_update(self, key: bytes) -> None:
        self._append_operation(build_get(key, for_update=True))

    def put(self, key: bytes, value: bytes) -> None:
        self._append_operation(build_put(key, value), len(value))

    def delete(self, key: bytes) -> None:
        self._append_operation(build_delete(key))

    def add(self, key: bytes, delta: int, *, minimum: int | None = None) -> None:
        self._append_operation(build_add(key, delta, minimum))

    def increment(
        self, key: bytes, delta: int, *, minimum: int | None = None, maximum: int | None = None
    ) -> None:
        self._append_operation(build_increment(key, delta, minimum, maximum))

    def update(self, key: bytes, *fields: FieldAdd | FieldCheck) -> None:
        self._append_operation(build_update(key, fields))

    def check(self, key: bytes, expected_value: bytes | None) -> None:
        self._append_operation(build_check(key, expected_value), len(expected_value or b""))
