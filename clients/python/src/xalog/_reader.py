"""The reads that clients and branches have in common."""

from __future__ import annotations

import abc
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial

from xalog._operations import build_get, build_ranged_get, decode_value
from xalog.v1 import xalog_pb2 as proto

OperationBuilder = Callable[[], Sequence[proto.Operation]]


class Reader(abc.ABC):
    @abc.abstractmethod
    def _run_operations(self, build_operations: OperationBuilder) -> Sequence[proto.OperationResult]:
        """The operations are built inside the call, so that an invalid argument also fails a branch."""

    def _run_operation(self, build_operation: Callable[[], proto.Operation]) -> proto.OperationResult:
        return self._run_operations(lambda: [build_operation()])[0]

    def get(self, key: bytes, *, read_committed: bool = False) -> bytes | None:
        """Returns the key's value, or None if it is absent.

        With read_committed it takes no lock and delays no writer, so this read alone is not serializable.
        """
        return decode_value(self._run_operation(lambda: build_get(key, read_committed=read_committed)))

    def get_ranges(self, key: bytes, *ranges: tuple[int, int], read_committed: bool = False) -> bytes | None:
        """Like `get`, for the concatenation of 1 to 64 ranges of the value, each an offset and a length.

        It locks only those bytes. Raises ConditionFailedError if the value ends before a range does.
        """
        return decode_value(self._run_operation(lambda: build_ranged_get(key, ranges, read_committed)))

    def get_many(self, keys: Iterable[bytes], *, read_committed: bool = False) -> list[bytes | None]:
        """Like `get` for each key, in one round trip. Without read_committed, the values are of one instant.

        The node accepts 100,000 keys, whose values have 65 MiB together.
        """
        results = self._run_operations(
            lambda: [build_get(key, read_committed=read_committed) for key in keys]
        )
        return [decode_value(result) for result in results]

    def scan(
        self,
        start_key: bytes = b"",
        end_key: bytes = b"",
        *,
        limit: int | None = None,
        reverse: bool = False,
        read_committed: bool = False,
    ) -> Iterator[tuple[bytes, bytes]]:
        """Yields the rows in [start_key, end_key) in ascending order, or descending if reverse is set.

        read_committed is as in get.

        An empty end_key means no upper bound.
        """
        build_scan = partial(proto.Scan, read_committed=read_committed)
        for page in self._scan_pages(build_scan, start_key, end_key, limit, reverse=reverse):
            yield from ((row.key, row.value) for row in page.rows)

    def scan_keys(
        self,
        start_key: bytes = b"",
        end_key: bytes = b"",
        *,
        limit: int | None = None,
        reverse: bool = False,
        read_committed: bool = False,
    ) -> Iterator[bytes]:
        """Like `scan`, but yields only the keys, and the node reads no value."""
        build_scan = partial(proto.Scan, read_committed=read_committed, keys_only=True)
        for page in self._scan_pages(build_scan, start_key, end_key, limit, reverse=reverse):
            yield from (row.key for row in page.rows)

    def _scan_pages(
        self,
        build_scan: Callable[..., proto.Scan],
        start_key: bytes,
        end_key: bytes,
        limit: int | None,
        *,
        reverse: bool,
    ) -> Iterator[proto.OperationResult]:
        def build_operation() -> proto.Operation:
            return proto.Operation(
                scan=build_scan(start_key=start_key, end_key=end_key, limit=limit or 0, reverse=reverse)
            )

        while limit != 0:
            page = self._run_operation(build_operation)
            yield page
            if not page.HasField("resume_key"):
                return
            if reverse:
                end_key = page.resume_key
            else:
                start_key = page.resume_key
            limit = None if limit is None else limit - len(page.rows)
