"""The client of one node."""

from __future__ import annotations

import os
import time
from collections import deque
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from datetime import datetime, timezone
from functools import partial
from typing import Generic, TypeVar

from xalog._branch import Branch, Transaction
from xalog._change_feed import ChangeFeed
from xalog._channel import Channel
from xalog._decisions import CommitMarker, resolve_outcome, send_decision
from xalog._operations import check_bytes, decode_value
from xalog._ranges import RangeDelete, RangeEstimate, build_selection
from xalog._reader import OperationBuilder, Reader
from xalog._retry import current_retry_state, record_commit
from xalog._snapshot import DEFAULT_TIMEOUT, FleetSnapshot, Snapshot
from xalog._transport import TlsFiles
from xalog._xid import BranchState, Xid, decode_xid, encode_xid
from xalog.v1 import xalog_pb2 as proto

_LOCAL_FORMAT_ID = int.from_bytes(b"XLOC", "big")
_MAX_READ_ONLY_VOTE_COUNT = 10_000
_Value = TypeVar("_Value")


@dataclass(frozen=True)
class LastCommitted(Generic[_Value]):
    value: _Value
    has_undecided_write: bool
    """value lacks the write of an undecided branch, whose commit may be acknowledged already."""


@dataclass(frozen=True)
class InDoubtBranch:
    xid: Xid
    prepare_time: datetime
    context: bytes


@dataclass(frozen=True)
class HeuristicBranch:
    """A prepared branch that an operator decided. It is listed until `Client.forget`."""

    xid: Xid
    state: BranchState
    reason: str
    decision_time: datetime
    context: bytes


@dataclass(frozen=True)
class RecoveryList:
    in_doubt: list[InDoubtBranch]
    heuristic: list[HeuristicBranch]


class Client(Reader):
    """A thread-safe client of the node at HOST:PORT, or of a group whose members' addresses are joined by +.

    It connects on first use. Timeouts are in seconds.
    Its own `get` and `scan` see committed data, outside any transaction. It refuses any store but store_id,
    or without that, any but the first that it reaches.
    Operators see it as PID@HOST/application_name; the default is the program's name.
    """

    def __init__(
        self,
        endpoint: str,
        *,
        store_id: str | None = None,
        tls: TlsFiles | None = None,
        request_timeout: float = 10.0,
        lock_timeout: float = 1.0,
        application_name: str | None = None,
    ) -> None:
        self._channel = Channel(
            endpoint, store_id, tls, request_timeout, lock_timeout, application_name=application_name
        )
        # A marker otherwise ends with its last Branch, and a program has no reason to keep a read-only one.
        self._read_only_markers: deque[CommitMarker] = deque(maxlen=_MAX_READ_ONLY_VOTE_COUNT)

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._channel.close()

    def get_last_committed(self, key: bytes) -> LastCommitted[bytes | None]:
        """Like `get` with read_committed, but sets has_undecided_write instead of failing for a lock."""
        get = proto.Get(key=check_bytes("key", key), last_committed=True)
        result = self._run_operation(lambda: proto.Operation(get=get))
        return LastCommitted(decode_value(result), result.has_undecided_write)

    def scan_last_committed(
        self, start_key: bytes = b"", end_key: bytes = b"", *, limit: int | None = None, reverse: bool = False
    ) -> Iterator[LastCommitted[list[tuple[bytes, bytes]]]]:
        """Yields the pages of a `scan` that reads each key as `get_last_committed` does."""
        build_scan = partial(proto.Scan, last_committed=True)
        for page in self._scan_pages(build_scan, start_key, end_key, limit, reverse=reverse):
            yield LastCommitted([(row.key, row.value) for row in page.rows], page.has_undecided_write)

    def estimate_range(
        self, start_key: bytes = b"", end_key: bytes = b"", *, prefix: bytes = b""
    ) -> RangeEstimate:
        """Estimates the rows in [start_key, end_key) that start with prefix. It reads no value."""
        estimate = proto.EstimateRange(keys=build_selection(start_key, end_key, prefix))
        summary = self._run_operation(lambda: proto.Operation(estimate_range=estimate)).summary
        return RangeEstimate(summary.row_count, summary.byte_count, summary.is_exact)

    def delete_range(
        self, start_key: bytes = b"", end_key: bytes = b"", *, prefix: bytes = b""
    ) -> RangeDelete:
        """Deletes the rows in [start_key, end_key) that start with prefix; see `RangeDelete`."""
        delete = RangeDelete(self, start_key, end_key, prefix=prefix)
        delete.run()
        return delete

    def create_snapshot(self, *, timeout: float = DEFAULT_TIMEOUT) -> Snapshot:
        """Creates a snapshot of this store alone, which expires when it has not been read for timeout."""
        # A signal handler may raise as the constructor returns, before its result is assigned.
        fleet = FleetSnapshot.__new__(FleetSnapshot)
        try:
            FleetSnapshot.__init__(fleet, [self], timeout=timeout)
            return fleet[self]
        except BaseException:
            fleet.close()
            raise

    def subscribe(self, position: str | None = None, *, key_prefix: bytes = b"") -> ChangeFeed:
        """Opens the change feed after position, or else at the present, for the keys under key_prefix."""
        return ChangeFeed(self._channel, position, check_bytes("key_prefix", key_prefix))

    def begin_transaction(self, *, timeout: float = 60.0) -> Transaction:
        """Begins a transaction on this node alone."""
        # The time prefix keeps recent outcomes together in the node's index.
        xid = Xid(_LOCAL_FORMAT_ID, time.time_ns().to_bytes(8, "big") + os.urandom(16))
        return Transaction(self._channel, xid, timeout)

    def start_branch(self, xid: Xid, *, timeout: float = 60.0) -> Branch:
        """Starts a branch with an XID that the node has never seen. timeout applies until it is prepared."""
        return Branch(self._channel, xid, timeout, self._read_only_markers)

    def commit(self, xid: Xid) -> None:
        """Commits a prepared branch. Idempotent; after UndeliveredDecisionError, call it again."""
        CommitMarker.mark_commit(xid)
        record_commit(xid)
        send_decision(self._channel, proto.CommitRequest(xid=encode_xid(xid)), proto.CommitResponse)

    def rollback(self, xid: Xid) -> None:
        """Rolls back an active, prepared or unknown branch. Idempotent, like `commit`."""
        send_decision(self._channel, proto.RollbackRequest(xid=encode_xid(xid)), proto.RollbackResponse)

    def recover(self) -> RecoveryList:
        """Returns the node's whole list, or raises."""
        result = RecoveryList([], [])
        request = proto.RecoverRequest()
        while True:
            page = self._channel.call(request, proto.RecoverResponse)
            result.in_doubt.extend(map(_decode_in_doubt_branch, page.branches))
            result.heuristic.extend(map(_decode_heuristic_branch, page.heuristic_branches))
            if not page.next_page_token:
                return result
            request.page_token = page.next_page_token

    def forget(self, xid: Xid) -> None:
        """Acknowledges an operator's decision, so that `recover` stops listing it. Idempotent."""
        self._channel.call(proto.ForgetRequest(xid=encode_xid(xid)), proto.ForgetResponse)

    def get_branch_state(self, xid: Xid) -> BranchState:
        request = proto.GetBranchRequest(xid=encode_xid(xid))
        return BranchState(self._channel.call(request, proto.GetBranchResponse).state)

    def resolve_outcome(self, xid: Xid) -> bool:
        """Returns whether an unanswered one-phase commit took effect. If not, it rolls the branch back.

        Raises OutcomeUnknownError if the node does not answer, or the outcome may have expired. Under
        --outcome-retention, only the process that sent the commit can rule that out.
        """
        return resolve_outcome(self._channel, xid)

    def release_outcomes(self, format_id: int, start_id: bytes, end_id: bytes) -> None:
        """Lets the node discard the outcomes of the finished global transactions in [start_id, end_id)."""
        request = proto.ReleaseOutcomesRequest(format_id=format_id, start_id=start_id, end_id=end_id)
        self._channel.call(request, proto.ReleaseOutcomesResponse)

    def get_store_id(self) -> str:
        """Asks the node for its store ID, as 32 hexadecimal digits."""
        return self._channel.get_store_id()

    def _run_operations(self, build_operations: OperationBuilder) -> Sequence[proto.OperationResult]:
        request = proto.ReadRequest(
            operations=build_operations(), lock_timeout_ms=self._channel.lock_timeout_ms
        )
        if retry_state := current_retry_state.get():
            request.lock_timeout_ms = min(request.lock_timeout_ms, retry_state.get_remaining_time_ms())
        return self._channel.call(request, proto.ReadResponse).results


def _decode_time(unix_ms: int) -> datetime:
    return datetime.fromtimestamp(unix_ms / 1000, timezone.utc)


def _decode_in_doubt_branch(branch: proto.InDoubtBranch) -> InDoubtBranch:
    return InDoubtBranch(
        decode_xid(branch.xid), _decode_time(branch.prepare_time_unix_ms), branch.coordinator_context
    )


def _decode_heuristic_branch(branch: proto.HeuristicBranch) -> HeuristicBranch:
    return HeuristicBranch(
        decode_xid(branch.xid),
        BranchState(branch.state),
        branch.reason,
        _decode_time(branch.decision_time_unix_ms),
        branch.coordinator_context,
    )
