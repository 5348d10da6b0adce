"""A client for xalog, a key-value store that is an XA two-phase commit participant."""

from xalog._branch import Branch, Transaction
from xalog._change_feed import ChangeFeed, CommittedBranch, RowChange
from xalog._client import Client, HeuristicBranch, InDoubtBranch, LastCommitted, RecoveryList
from xalog._errors import (
    AlreadyDecidedError,
    ConditionFailedError,
    ErrorCode,
    HeuristicError,
    HistoryUnavailableError,
    LockConflictError,
    OutcomeUnknownError,
    PermissionDeniedError,
    SnapshotExpiredError,
    StaleStoreError,
    UnavailableError,
    UndeliveredDecisionError,
    XalogError,
)
from xalog._fleet import Fleet
from xalog._fleet_file import FleetFileError
from xalog._operations import FieldAdd, FieldCheck, OperationBatch
from xalog._ranges import RangeDelete, RangeEstimate
from xalog._request_threads import RequestThreads
from xalog._retry import run_with_retries
from xalog._snapshot import FleetSnapshot, Snapshot
from xalog._transport import TlsFiles
from xalog._xid import BranchState, Xid

__all__ = [
    "AlreadyDecidedError",
    "Branch",
    "BranchState",
    "ChangeFeed",
    "Client",
    "CommittedBranch",
    "ConditionFailedError",
    "ErrorCode",
    "FieldAdd",
    "FieldCheck",
    "Fleet",
    "FleetFileError",
    "FleetSnapshot",
    "HeuristicBranch",
    "HeuristicError",
    "HistoryUnavailableError",
    "InDoubtBranch",
    "LastCommitted",
    "LockConflictError",
    "OperationBatch",
    "OutcomeUnknownError",
    "PermissionDeniedError",
    "RangeDelete",
    "RangeEstimate",
    "RecoveryList",
    "RequestThreads",
    "RowChange",
    "Snapshot",
    "SnapshotExpiredError",
    "StaleStoreError",
    "TlsFiles",
    "Transaction",
    "UnavailableError",
    "UndeliveredDecisionError",
    "XalogError",
    "Xid",
    "run_with_retries",
]
