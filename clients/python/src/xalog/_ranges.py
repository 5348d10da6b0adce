"""Range deletes and estimates."""

from __future__ import annotations

from dataclasses import dataclass
from typing import TYPE_CHECKING

from xalog._errors import OutcomeUnknownError, XalogError
from xalog._operations import check_bytes
from xalog._retry import run_with_retries
from xalog.v1 import xalog_pb2 as proto

if TYPE_CHECKING:
    from xalog._client import Client

_MAX_SKIPPED_KEY_COUNT = 1000


@dataclass(frozen=True)
class RangeEstimate:
    row_count: int
    byte_count: int
    """Of the keys and values."""
    is_exact: bool
    """The rows were counted, not sampled."""


def build_selection(start_key: bytes, end_key: bytes, prefix: bytes) -> proto.KeySelection:
    return proto.KeySelection(
        start_key=check_bytes("start_key", start_key),
        end_key=check_bytes("end_key", end_key),
        prefix=check_bytes("prefix", prefix),
    )


class RangeDelete:
    """The progress of a delete of the rows in [start_key, end_key) that start with prefix, for one thread.

    The node requires end_key or prefix. Each batch is a transaction of its own, reads no value, and skips the
    keys that are locked or in doubt. After an exception the object is still valid, and `run` continues.
    """

    def __init__(
        self, client: Client, start_key: bytes = b"", end_key: bytes = b"", *, prefix: bytes = b""
    ) -> None:
        self._client = client
        self._keys = build_selection(start_key, end_key, prefix)
        self.resume_key: bytes | None = start_key
        """The start_key of the next batch, or None once the delete is complete."""
        self.row_count = 0
        self.byte_count = 0
        """Of the deleted keys and values."""
        self.is_exact = True
        """False if a batch may have committed without a response. The two counts are lower bounds then."""
        self.skipped_count = 0
        """The keys that were locked or in doubt, and that may still have a row."""
        self.skipped_keys: list[bytes] = []
        """The first 1,000 of them."""

    def run(self) -> None:
        """Runs the remaining batches."""
        while self.resume_key is not None:
            self.run_batch()

    def run_batch(self) -> None:
        """Runs the next batch, if there is one, and retries it for the client's request_timeout."""
        if self.resume_key is None:
            return
        self._keys.start_key = self.resume_key
        operations = [proto.Operation(delete_range=proto.DeleteRange(keys=self._keys))]
        # Cleared first, so that it also holds after a signal handler's exception.
        was_exact, self.is_exact = self.is_exact, False
        try:
            results = run_with_retries(
                lambda: self._client.begin_transaction()._execute_and_commit(operations),
                timeout=self._client._channel.request_timeout,
            )
        except XalogError as error:
            self.is_exact = was_exact and not isinstance(error, OutcomeUnknownError)
            raise
        if results is None:
            return
        summary = results[0].summary
        self.row_count += summary.row_count
        self.byte_count += summary.byte_count
        self.skipped_count += len(summary.skipped_keys)
        self.skipped_keys += summary.skipped_keys[: _MAX_SKIPPED_KEY_COUNT - len(self.skipped_keys)]
        self.resume_key = results[0].resume_key if results[0].HasField("resume_key") else None
        self.is_exact = was_exact
