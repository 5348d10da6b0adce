"""Exceptions, classified by what the caller does next."""

from __future__ import annotations

import enum
import time
from dataclasses import dataclass

import grpc

from xalog._xid import BranchState, Xid, decode_xid
from xalog.v1 import xalog_pb2 as proto


class ErrorCode(enum.Enum):
    UNSPECIFIED = proto.ERROR_CODE_UNSPECIFIED
    LOCK_CONFLICT = proto.ERROR_CODE_LOCK_CONFLICT
    OVERLOADED = proto.ERROR_CODE_OVERLOADED
    STORAGE_FULL = proto.ERROR_CODE_STORAGE_FULL
    CONDITION_FAILED = proto.ERROR_CODE_CONDITION_FAILED
    UNKNOWN_XID = proto.ERROR_CODE_UNKNOWN_XID
    DUPLICATE_XID = proto.ERROR_CODE_DUPLICATE_XID
    ALREADY_DECIDED = proto.ERROR_CODE_ALREADY_DECIDED
    INVALID_STATE = proto.ERROR_CODE_INVALID_STATE
    INVALID_ARGUMENT = proto.ERROR_CODE_INVALID_ARGUMENT
    OUTCOME_RELEASED = proto.ERROR_CODE_OUTCOME_RELEASED
    OUTCOME_EXPIRED = proto.ERROR_CODE_OUTCOME_EXPIRED
    CLOCK_MISMATCH = proto.ERROR_CODE_CLOCK_MISMATCH
    STALE_STORE = proto.ERROR_CODE_STALE_STORE
    DATA_CORRUPTED = proto.ERROR_CODE_DATA_CORRUPTED
    PERMISSION_DENIED = proto.ERROR_CODE_PERMISSION_DENIED
    SNAPSHOT_EXPIRED = proto.ERROR_CODE_SNAPSHOT_EXPIRED
    HISTORY_EXPIRED = proto.ERROR_CODE_HISTORY_EXPIRED
    HISTORY_DIVERGED = proto.ERROR_CODE_HISTORY_DIVERGED
    UNAVAILABLE = proto.ERROR_CODE_UNAVAILABLE

    @classmethod
    def _missing_(cls, value: object) -> ErrorCode:
        return cls.UNSPECIFIED


@dataclass(eq=False)
class XalogError(Exception):
    """A request that the node refused or did not answer."""

    code: ErrorCode
    message: str
    retryable: bool = False
    """The same work may succeed in a new transaction."""
    state: BranchState = BranchState.UNKNOWN
    """The branch's state after the request, where the node knows it."""
    xid: Xid | None = None
    """The holder of a conflicting lock, or the transaction whose outcome is unknown."""
    retry_time: float | None = None
    """The `time.monotonic()` at which the node advises the next attempt, if it does."""
    is_congested: bool = False
    """The node advises to run fewer transactions at once."""
    blocking_client: str | None = None
    """The process that holds a conflicting lock, as PID@HOST/APPLICATION."""

    def __post_init__(self) -> None:
        # pickle rebuilds an exception from args, as when it leaves a worker process.
        self.args = (self.code, self.message)

    def __str__(self) -> str:
        return f"{self.code.name}: {self.message}"


class LockConflictError(XalogError):
    """The branch `xid` of `blocking_client` holds a conflicting lock. If a read holds it, `xid` is None."""


class ConditionFailedError(XalogError):
    """A bound or a check does not hold, or a value lacks a field."""

    key: bytes | None = None
    """None only from a node of protocol version 1."""
    operation_index: int = 0
    """The index in the `OperationBatch`, or 0 for a single operation."""
    field_index: int | None = None
    """The index in the fields of `update` or in the ranges of `get_ranges`. None if the key is absent."""


class AlreadyDecidedError(XalogError):
    """The request contradicts the recorded outcome, which is `state`."""


class HeuristicError(AlreadyDecidedError):
    """An operator decided the branch as `state`, which may or may not match the caller's decision."""


class SnapshotExpiredError(XalogError):
    """The store no longer has the snapshot. Create a new one, and repeat all of its reads."""


class HistoryUnavailableError(XalogError):
    """A change feed's position has expired, or is from another history. Start again from a snapshot."""


class PermissionDeniedError(XalogError):
    """The node's access rules or roles do not permit the request to this client's certificate."""


class StaleStoreError(XalogError):
    """The node has another store than expected, or an old copy of it."""


class UnavailableError(XalogError):
    """The request got no answer. It may or may not have taken effect."""


class UndeliveredDecisionError(UnavailableError):
    """`Client.commit` or `Client.rollback` got no answer, or `OVERLOADED`. Repeat it, and not the work."""


class OutcomeUnknownError(XalogError):
    """A one-phase commit may have taken effect. `Client.resolve_outcome(error.xid)` finds out."""


_ERROR_CLASSES: dict[ErrorCode, type[XalogError]] = {
    ErrorCode.LOCK_CONFLICT: LockConflictError,
    ErrorCode.CONDITION_FAILED: ConditionFailedError,
    ErrorCode.ALREADY_DECIDED: AlreadyDecidedError,
    ErrorCode.SNAPSHOT_EXPIRED: SnapshotExpiredError,
    ErrorCode.HISTORY_EXPIRED: HistoryUnavailableError,
    ErrorCode.HISTORY_DIVERGED: HistoryUnavailableError,
    ErrorCode.PERMISSION_DENIED: PermissionDeniedError,
    ErrorCode.STALE_STORE: StaleStoreError,
    ErrorCode.UNAVAILABLE: UnavailableError,
}


@dataclass(eq=False)
class ConnectError(Exception):
    """No stream could be opened. It never leaves this package."""

    error: proto.Error


def create_unavailable(message: str) -> proto.Error:
    return proto.Error(code=proto.ERROR_CODE_UNAVAILABLE, message=message, retryable=True)


def extract_error(failure: grpc.RpcError) -> proto.Error:
    for name, value in failure.trailing_metadata() or ():  # type: ignore[misc]
        if name == "xalog-error-bin":  # type: ignore[has-type]
            return proto.Error.FromString(value)  # type: ignore[has-type]
    details = failure.details() or ""
    # gRPC reports the alert with which a TLS 1.3 server rejects a certificate as corruption.
    if "TSI_DATA_CORRUPTED" in details:
        details += "; the node probably rejected tls.certificate as expired or untrusted, and has logged why"
    elif "failed to connect" in details and details.endswith("Socket closed"):
        details += "; does it require TLS?"
    return create_unavailable(details)


def decode_error(error: proto.Error, endpoint: str) -> XalogError:
    code = ErrorCode(error.code)
    is_heuristic = error.heuristic and code is ErrorCode.ALREADY_DECIDED
    error_class = HeuristicError if is_heuristic else _ERROR_CLASSES.get(code, XalogError)
    blocking_xid = decode_xid(error.blocking_xid) if error.HasField("blocking_xid") else None
    message = f"node {endpoint}: {error.message}"
    retry_time = time.monotonic() + error.retry_after_us / 1e6 if error.retry_after_us else None
    state = BranchState(error.state)
    blocking_client = error.holder.client_name or None
    exception = error_class(
        code, message, error.retryable, state, blocking_xid, retry_time, error.is_congested, blocking_client
    )
    if isinstance(exception, ConditionFailedError):
        condition = error.failed_condition
        exception.operation_index = error.operation_index
        exception.key = condition.key if error.HasField("failed_condition") else None
        exception.field_index = condition.field_index if condition.HasField("field_index") else None
    return exception


def raise_if_handler_error(error: Exception) -> None:
    """A signal handler's TimeoutError is an OSError too, but unlike a system call's it has no errno."""
    if isinstance(error, TimeoutError) and error.errno is None:
        raise error
