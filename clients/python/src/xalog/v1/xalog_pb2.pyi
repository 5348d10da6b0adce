from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class BranchState(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    BRANCH_STATE_UNSPECIFIED: _ClassVar[BranchState]
    BRANCH_STATE_ACTIVE: _ClassVar[BranchState]
    BRANCH_STATE_PREPARED: _ClassVar[BranchState]
    BRANCH_STATE_COMMITTED: _ClassVar[BranchState]
    BRANCH_STATE_ROLLED_BACK: _ClassVar[BranchState]
    BRANCH_STATE_READ_ONLY: _ClassVar[BranchState]
    BRANCH_STATE_RENAMED: _ClassVar[BranchState]

class Completion(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    COMPLETION_UNSPECIFIED: _ClassVar[Completion]
    COMPLETION_PREPARE: _ClassVar[Completion]
    COMPLETION_COMMIT: _ClassVar[Completion]

class RollbackCondition(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    ROLLBACK_CONDITION_UNSPECIFIED: _ClassVar[RollbackCondition]
    ROLLBACK_CONDITION_UNLESS_VOTED: _ClassVar[RollbackCondition]
    ROLLBACK_CONDITION_UNLESS_FENCED: _ClassVar[RollbackCondition]

class ErrorCode(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    ERROR_CODE_UNSPECIFIED: _ClassVar[ErrorCode]
    ERROR_CODE_LOCK_CONFLICT: _ClassVar[ErrorCode]
    ERROR_CODE_OVERLOADED: _ClassVar[ErrorCode]
    ERROR_CODE_STORAGE_FULL: _ClassVar[ErrorCode]
    ERROR_CODE_CONDITION_FAILED: _ClassVar[ErrorCode]
    ERROR_CODE_UNKNOWN_XID: _ClassVar[ErrorCode]
    ERROR_CODE_DUPLICATE_XID: _ClassVar[ErrorCode]
    ERROR_CODE_ALREADY_DECIDED: _ClassVar[ErrorCode]
    ERROR_CODE_INVALID_STATE: _ClassVar[ErrorCode]
    ERROR_CODE_INVALID_ARGUMENT: _ClassVar[ErrorCode]
    ERROR_CODE_OUTCOME_RELEASED: _ClassVar[ErrorCode]
    ERROR_CODE_STALE_STORE: _ClassVar[ErrorCode]
    ERROR_CODE_DATA_CORRUPTED: _ClassVar[ErrorCode]
    ERROR_CODE_UNAVAILABLE: _ClassVar[ErrorCode]
    ERROR_CODE_NOT_LEADER: _ClassVar[ErrorCode]
    ERROR_CODE_PERMISSION_DENIED: _ClassVar[ErrorCode]
    ERROR_CODE_OUTCOME_EXPIRED: _ClassVar[ErrorCode]
    ERROR_CODE_CLOCK_MISMATCH: _ClassVar[ErrorCode]
    ERROR_CODE_SNAPSHOT_EXPIRED: _ClassVar[ErrorCode]
    ERROR_CODE_HISTORY_EXPIRED: _ClassVar[ErrorCode]
    ERROR_CODE_HISTORY_DIVERGED: _ClassVar[ErrorCode]

class OverloadLimit(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    OVERLOAD_LIMIT_UNSPECIFIED: _ClassVar[OverloadLimit]
    OVERLOAD_LIMIT_WRITE_RATE: _ClassVar[OverloadLimit]
    OVERLOAD_LIMIT_DISK_READS: _ClassVar[OverloadLimit]
    OVERLOAD_LIMIT_BRANCH_MEMORY: _ClassVar[OverloadLimit]
    OVERLOAD_LIMIT_PREPARED_BRANCHES: _ClassVar[OverloadLimit]
    OVERLOAD_LIMIT_NETWORK_BUFFERS: _ClassVar[OverloadLimit]
    OVERLOAD_LIMIT_CLIENT_CONCURRENCY: _ClassVar[OverloadLimit]
    OVERLOAD_LIMIT_STORAGE: _ClassVar[OverloadLimit]
BRANCH_STATE_UNSPECIFIED: BranchState
BRANCH_STATE_ACTIVE: BranchState
BRANCH_STATE_PREPARED: BranchState
BRANCH_STATE_COMMITTED: BranchState
BRANCH_STATE_ROLLED_BACK: BranchState
BRANCH_STATE_READ_ONLY: BranchState
BRANCH_STATE_RENAMED: BranchState
COMPLETION_UNSPECIFIED: Completion
COMPLETION_PREPARE: Completion
COMPLETION_COMMIT: Completion
ROLLBACK_CONDITION_UNSPECIFIED: RollbackCondition
ROLLBACK_CONDITION_UNLESS_VOTED: RollbackCondition
ROLLBACK_CONDITION_UNLESS_FENCED: RollbackCondition
ERROR_CODE_UNSPECIFIED: ErrorCode
ERROR_CODE_LOCK_CONFLICT: ErrorCode
ERROR_CODE_OVERLOADED: ErrorCode
ERROR_CODE_STORAGE_FULL: ErrorCode
ERROR_CODE_CONDITION_FAILED: ErrorCode
ERROR_CODE_UNKNOWN_XID: ErrorCode
ERROR_CODE_DUPLICATE_XID: ErrorCode
ERROR_CODE_ALREADY_DECIDED: ErrorCode
ERROR_CODE_INVALID_STATE: ErrorCode
ERROR_CODE_INVALID_ARGUMENT: ErrorCode
ERROR_CODE_OUTCOME_RELEASED: ErrorCode
ERROR_CODE_STALE_STORE: ErrorCode
ERROR_CODE_DATA_CORRUPTED: ErrorCode
ERROR_CODE_UNAVAILABLE: ErrorCode
ERROR_CODE_NOT_LEADER: ErrorCode
ERROR_CODE_PERMISSION_DENIED: ErrorCode
ERROR_CODE_OUTCOME_EXPIRED: ErrorCode
ERROR_CODE_CLOCK_MISMATCH: ErrorCode
ERROR_CODE_SNAPSHOT_EXPIRED: ErrorCode
ERROR_CODE_HISTORY_EXPIRED: ErrorCode
ERROR_CODE_HISTORY_DIVERGED: ErrorCode
OVERLOAD_LIMIT_UNSPECIFIED: OverloadLimit
OVERLOAD_LIMIT_WRITE_RATE: OverloadLimit
OVERLOAD_LIMIT_DISK_READS: OverloadLimit
OVERLOAD_LIMIT_BRANCH_MEMORY: OverloadLimit
OVERLOAD_LIMIT_PREPARED_BRANCHES: OverloadLimit
OVERLOAD_LIMIT_NETWORK_BUFFERS: OverloadLimit
OVERLOAD_LIMIT_CLIENT_CONCURRENCY: OverloadLimit
OVERLOAD_LIMIT_STORAGE: OverloadLimit

class Xid(_message.Message):
    __slots__ = ("format_id", "global_transaction_id", "branch_qualifier")
    FORMAT_ID_FIELD_NUMBER: _ClassVar[int]
    GLOBAL_TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    BRANCH_QUALIFIER_FIELD_NUMBER: _ClassVar[int]
    format_id: int
    global_transaction_id: bytes
    branch_qualifier: bytes
    def __init__(self, format_id: _Optional[int] = ..., global_transaction_id: _Optional[bytes] = ..., branch_qualifier: _Optional[bytes] = ...) -> None: ...

class ByteRange(_message.Message):
    __slots__ = ("offset", "length")
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    LENGTH_FIELD_NUMBER: _ClassVar[int]
    offset: int
    length: int
    def __init__(self, offset: _Optional[int] = ..., length: _Optional[int] = ...) -> None: ...

class Get(_message.Message):
    __slots__ = ("key", "for_update", "read_committed", "last_committed", "snapshot_id", "ranges")
    KEY_FIELD_NUMBER: _ClassVar[int]
    FOR_UPDATE_FIELD_NUMBER: _ClassVar[int]
    READ_COMMITTED_FIELD_NUMBER: _ClassVar[int]
    LAST_COMMITTED_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_ID_FIELD_NUMBER: _ClassVar[int]
    RANGES_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    for_update: bool
    read_committed: bool
    last_committed: bool
    snapshot_id: int
    ranges: _containers.RepeatedCompositeFieldContainer[ByteRange]
    def __init__(self, key: _Optional[bytes] = ..., for_update: _Optional[bool] = ..., read_committed: _Optional[bool] = ..., last_committed: _Optional[bool] = ..., snapshot_id: _Optional[int] = ..., ranges: _Optional[_Iterable[_Union[ByteRange, _Mapping]]] = ...) -> None: ...

class Put(_message.Message):
    __slots__ = ("key", "value")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ...) -> None: ...

class Delete(_message.Message):
    __slots__ = ("key",)
    KEY_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    def __init__(self, key: _Optional[bytes] = ...) -> None: ...

class Add(_message.Message):
    __slots__ = ("key", "delta", "minimum")
    KEY_FIELD_NUMBER: _ClassVar[int]
    DELTA_FIELD_NUMBER: _ClassVar[int]
    MINIMUM_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    delta: int
    minimum: int
    def __init__(self, key: _Optional[bytes] = ..., delta: _Optional[int] = ..., minimum: _Optional[int] = ...) -> None: ...

class Increment(_message.Message):
    __slots__ = ("key", "delta", "minimum", "maximum")
    KEY_FIELD_NUMBER: _ClassVar[int]
    DELTA_FIELD_NUMBER: _ClassVar[int]
    MINIMUM_FIELD_NUMBER: _ClassVar[int]
    MAXIMUM_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    delta: int
    minimum: int
    maximum: int
    def __init__(self, key: _Optional[bytes] = ..., delta: _Optional[int] = ..., minimum: _Optional[int] = ..., maximum: _Optional[int] = ...) -> None: ...

class FieldAdd(_message.Message):
    __slots__ = ("offset", "delta", "minimum", "maximum")
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    DELTA_FIELD_NUMBER: _ClassVar[int]
    MINIMUM_FIELD_NUMBER: _ClassVar[int]
    MAXIMUM_FIELD_NUMBER: _ClassVar[int]
    offset: int
    delta: int
    minimum: int
    maximum: int
    def __init__(self, offset: _Optional[int] = ..., delta: _Optional[int] = ..., minimum: _Optional[int] = ..., maximum: _Optional[int] = ...) -> None: ...

class FieldCheck(_message.Message):
    __slots__ = ("offset", "expected_value")
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_VALUE_FIELD_NUMBER: _ClassVar[int]
    offset: int
    expected_value: bytes
    def __init__(self, offset: _Optional[int] = ..., expected_value: _Optional[bytes] = ...) -> None: ...

class FieldOperation(_message.Message):
    __slots__ = ("add", "check")
    ADD_FIELD_NUMBER: _ClassVar[int]
    CHECK_FIELD_NUMBER: _ClassVar[int]
    add: FieldAdd
    check: FieldCheck
    def __init__(self, add: _Optional[_Union[FieldAdd, _Mapping]] = ..., check: _Optional[_Union[FieldCheck, _Mapping]] = ...) -> None: ...

class Update(_message.Message):
    __slots__ = ("key", "fields")
    KEY_FIELD_NUMBER: _ClassVar[int]
    FIELDS_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    fields: _containers.RepeatedCompositeFieldContainer[FieldOperation]
    def __init__(self, key: _Optional[bytes] = ..., fields: _Optional[_Iterable[_Union[FieldOperation, _Mapping]]] = ...) -> None: ...

class Check(_message.Message):
    __slots__ = ("key", "expected_value")
    KEY_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_VALUE_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    expected_value: bytes
    def __init__(self, key: _Optional[bytes] = ..., expected_value: _Optional[bytes] = ...) -> None: ...

class Scan(_message.Message):
    __slots__ = ("start_key", "end_key", "limit", "read_committed", "reverse", "last_committed", "snapshot_id", "log_order", "keys_only")
    START_KEY_FIELD_NUMBER: _ClassVar[int]
    END_KEY_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    READ_COMMITTED_FIELD_NUMBER: _ClassVar[int]
    REVERSE_FIELD_NUMBER: _ClassVar[int]
    LAST_COMMITTED_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_ID_FIELD_NUMBER: _ClassVar[int]
    LOG_ORDER_FIELD_NUMBER: _ClassVar[int]
    KEYS_ONLY_FIELD_NUMBER: _ClassVar[int]
    start_key: bytes
    end_key: bytes
    limit: int
    read_committed: bool
    reverse: bool
    last_committed: bool
    snapshot_id: int
    log_order: LogOrderRequest
    keys_only: bool
    def __init__(self, start_key: _Optional[bytes] = ..., end_key: _Optional[bytes] = ..., limit: _Optional[int] = ..., read_committed: _Optional[bool] = ..., reverse: _Optional[bool] = ..., last_committed: _Optional[bool] = ..., snapshot_id: _Optional[int] = ..., log_order: _Optional[_Union[LogOrderRequest, _Mapping]] = ..., keys_only: _Optional[bool] = ...) -> None: ...

class LogOrderRequest(_message.Message):
    __slots__ = ("cursor",)
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    cursor: bytes
    def __init__(self, cursor: _Optional[bytes] = ...) -> None: ...

class LogOrderResult(_message.Message):
    __slots__ = ("next_cursors", "requires_key_order")
    NEXT_CURSORS_FIELD_NUMBER: _ClassVar[int]
    REQUIRES_KEY_ORDER_FIELD_NUMBER: _ClassVar[int]
    next_cursors: _containers.RepeatedScalarFieldContainer[bytes]
    requires_key_order: bool
    def __init__(self, next_cursors: _Optional[_Iterable[bytes]] = ..., requires_key_order: _Optional[bool] = ...) -> None: ...

class KeySelection(_message.Message):
    __slots__ = ("start_key", "end_key", "prefix")
    START_KEY_FIELD_NUMBER: _ClassVar[int]
    END_KEY_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    start_key: bytes
    end_key: bytes
    prefix: bytes
    def __init__(self, start_key: _Optional[bytes] = ..., end_key: _Optional[bytes] = ..., prefix: _Optional[bytes] = ...) -> None: ...

class DeleteRange(_message.Message):
    __slots__ = ("keys", "limit", "returns_keys")
    KEYS_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    RETURNS_KEYS_FIELD_NUMBER: _ClassVar[int]
    keys: KeySelection
    limit: int
    returns_keys: bool
    def __init__(self, keys: _Optional[_Union[KeySelection, _Mapping]] = ..., limit: _Optional[int] = ..., returns_keys: _Optional[bool] = ...) -> None: ...

class EstimateRange(_message.Message):
    __slots__ = ("keys",)
    KEYS_FIELD_NUMBER: _ClassVar[int]
    keys: KeySelection
    def __init__(self, keys: _Optional[_Union[KeySelection, _Mapping]] = ...) -> None: ...

class RangeSummary(_message.Message):
    __slots__ = ("row_count", "byte_count", "is_exact", "skipped_keys")
    ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    BYTE_COUNT_FIELD_NUMBER: _ClassVar[int]
    IS_EXACT_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_KEYS_FIELD_NUMBER: _ClassVar[int]
    row_count: int
    byte_count: int
    is_exact: bool
    skipped_keys: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, row_count: _Optional[int] = ..., byte_count: _Optional[int] = ..., is_exact: _Optional[bool] = ..., skipped_keys: _Optional[_Iterable[bytes]] = ...) -> None: ...

class Operation(_message.Message):
    __slots__ = ("get", "put", "delete", "add", "check", "scan", "increment", "update", "delete_range", "estimate_range")
    GET_FIELD_NUMBER: _ClassVar[int]
    PUT_FIELD_NUMBER: _ClassVar[int]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    ADD_FIELD_NUMBER: _ClassVar[int]
    CHECK_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    INCREMENT_FIELD_NUMBER: _ClassVar[int]
    UPDATE_FIELD_NUMBER: _ClassVar[int]
    DELETE_RANGE_FIELD_NUMBER: _ClassVar[int]
    ESTIMATE_RANGE_FIELD_NUMBER: _ClassVar[int]
    get: Get
    put: Put
    delete: Delete
    add: Add
    check: Check
    scan: Scan
    increment: Increment
    update: Update
    delete_range: DeleteRange
    estimate_range: EstimateRange
    def __init__(self, get: _Optional[_Union[Get, _Mapping]] = ..., put: _Optional[_Union[Put, _Mapping]] = ..., delete: _Optional[_Union[Delete, _Mapping]] = ..., add: _Optional[_Union[Add, _Mapping]] = ..., check: _Optional[_Union[Check, _Mapping]] = ..., scan: _Optional[_Union[Scan, _Mapping]] = ..., increment: _Optional[_Union[Increment, _Mapping]] = ..., update: _Optional[_Union[Update, _Mapping]] = ..., delete_range: _Optional[_Union[DeleteRange, _Mapping]] = ..., estimate_range: _Optional[_Union[EstimateRange, _Mapping]] = ...) -> None: ...

class KeyValue(_message.Message):
    __slots__ = ("key", "value")
    KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    value: bytes
    def __init__(self, key: _Optional[bytes] = ..., value: _Optional[bytes] = ...) -> None: ...

class OperationResult(_message.Message):
    __slots__ = ("value", "rows", "resume_key", "has_undecided_write", "log_order", "summary")
    VALUE_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    RESUME_KEY_FIELD_NUMBER: _ClassVar[int]
    HAS_UNDECIDED_WRITE_FIELD_NUMBER: _ClassVar[int]
    LOG_ORDER_FIELD_NUMBER: _ClassVar[int]
    SUMMARY_FIELD_NUMBER: _ClassVar[int]
    value: bytes
    rows: _containers.RepeatedCompositeFieldContainer[KeyValue]
    resume_key: bytes
    has_undecided_write: bool
    log_order: LogOrderResult
    summary: RangeSummary
    def __init__(self, value: _Optional[bytes] = ..., rows: _Optional[_Iterable[_Union[KeyValue, _Mapping]]] = ..., resume_key: _Optional[bytes] = ..., has_undecided_write: _Optional[bool] = ..., log_order: _Optional[_Union[LogOrderResult, _Mapping]] = ..., summary: _Optional[_Union[RangeSummary, _Mapping]] = ...) -> None: ...

class ExecuteRequest(_message.Message):
    __slots__ = ("xid", "branch_token", "operations", "completion", "lock_timeout_ms", "branch_timeout_ms", "coordinator_context", "transaction_age_ms", "remaining_time_ms", "bind_to_stream", "new_xid")
    XID_FIELD_NUMBER: _ClassVar[int]
    BRANCH_TOKEN_FIELD_NUMBER: _ClassVar[int]
    OPERATIONS_FIELD_NUMBER: _ClassVar[int]
    COMPLETION_FIELD_NUMBER: _ClassVar[int]
    LOCK_TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    BRANCH_TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    COORDINATOR_CONTEXT_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    REMAINING_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    BIND_TO_STREAM_FIELD_NUMBER: _ClassVar[int]
    NEW_XID_FIELD_NUMBER: _ClassVar[int]
    xid: Xid
    branch_token: bytes
    operations: _containers.RepeatedCompositeFieldContainer[Operation]
    completion: Completion
    lock_timeout_ms: int
    branch_timeout_ms: int
    coordinator_context: bytes
    transaction_age_ms: int
    remaining_time_ms: int
    bind_to_stream: bool
    new_xid: Xid
    def __init__(self, xid: _Optional[_Union[Xid, _Mapping]] = ..., branch_token: _Optional[bytes] = ..., operations: _Optional[_Iterable[_Union[Operation, _Mapping]]] = ..., completion: _Optional[_Union[Completion, str]] = ..., lock_timeout_ms: _Optional[int] = ..., branch_timeout_ms: _Optional[int] = ..., coordinator_context: _Optional[bytes] = ..., transaction_age_ms: _Optional[int] = ..., remaining_time_ms: _Optional[int] = ..., bind_to_stream: _Optional[bool] = ..., new_xid: _Optional[_Union[Xid, _Mapping]] = ...) -> None: ...

class ExecuteResponse(_message.Message):
    __slots__ = ("results", "state", "branch_token")
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    BRANCH_TOKEN_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[OperationResult]
    state: BranchState
    branch_token: bytes
    def __init__(self, results: _Optional[_Iterable[_Union[OperationResult, _Mapping]]] = ..., state: _Optional[_Union[BranchState, str]] = ..., branch_token: _Optional[bytes] = ...) -> None: ...

class PrepareRequest(_message.Message):
    __slots__ = ("xid", "branch_token", "coordinator_context", "new_xid")
    XID_FIELD_NUMBER: _ClassVar[int]
    BRANCH_TOKEN_FIELD_NUMBER: _ClassVar[int]
    COORDINATOR_CONTEXT_FIELD_NUMBER: _ClassVar[int]
    NEW_XID_FIELD_NUMBER: _ClassVar[int]
    xid: Xid
    branch_token: bytes
    coordinator_context: bytes
    new_xid: Xid
    def __init__(self, xid: _Optional[_Union[Xid, _Mapping]] = ..., branch_token: _Optional[bytes] = ..., coordinator_context: _Optional[bytes] = ..., new_xid: _Optional[_Union[Xid, _Mapping]] = ...) -> None: ...

class PrepareResponse(_message.Message):
    __slots__ = ("state",)
    STATE_FIELD_NUMBER: _ClassVar[int]
    state: BranchState
    def __init__(self, state: _Optional[_Union[BranchState, str]] = ...) -> None: ...

class ExpectedVote(_message.Message):
    __slots__ = ("owner", "coordinator_context", "is_own")
    OWNER_FIELD_NUMBER: _ClassVar[int]
    COORDINATOR_CONTEXT_FIELD_NUMBER: _ClassVar[int]
    IS_OWN_FIELD_NUMBER: _ClassVar[int]
    owner: bytes
    coordinator_context: bytes
    is_own: bool
    def __init__(self, owner: _Optional[bytes] = ..., coordinator_context: _Optional[bytes] = ..., is_own: _Optional[bool] = ...) -> None: ...

class CommitRequest(_message.Message):
    __slots__ = ("xid", "heuristic_reason", "unless_fenced", "defers_sync", "defers_response", "expected_vote")
    XID_FIELD_NUMBER: _ClassVar[int]
    HEURISTIC_REASON_FIELD_NUMBER: _ClassVar[int]
    UNLESS_FENCED_FIELD_NUMBER: _ClassVar[int]
    DEFERS_SYNC_FIELD_NUMBER: _ClassVar[int]
    DEFERS_RESPONSE_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_VOTE_FIELD_NUMBER: _ClassVar[int]
    xid: Xid
    heuristic_reason: str
    unless_fenced: bool
    defers_sync: bool
    defers_response: bool
    expected_vote: ExpectedVote
    def __init__(self, xid: _Optional[_Union[Xid, _Mapping]] = ..., heuristic_reason: _Optional[str] = ..., unless_fenced: _Optional[bool] = ..., defers_sync: _Optional[bool] = ..., defers_response: _Optional[bool] = ..., expected_vote: _Optional[_Union[ExpectedVote, _Mapping]] = ...) -> None: ...

class CommitResponse(_message.Message):
    __slots__ = ("state", "heuristic")
    STATE_FIELD_NUMBER: _ClassVar[int]
    HEURISTIC_FIELD_NUMBER: _ClassVar[int]
    state: BranchState
    heuristic: bool
    def __init__(self, state: _Optional[_Union[BranchState, str]] = ..., heuristic: _Optional[bool] = ...) -> None: ...

class RollbackRequest(_message.Message):
    __slots__ = ("xid", "heuristic_reason", "condition", "known_point", "is_verified", "expected_vote")
    XID_FIELD_NUMBER: _ClassVar[int]
    HEURISTIC_REASON_FIELD_NUMBER: _ClassVar[int]
    CONDITION_FIELD_NUMBER: _ClassVar[int]
    KNOWN_POINT_FIELD_NUMBER: _ClassVar[int]
    IS_VERIFIED_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_VOTE_FIELD_NUMBER: _ClassVar[int]
    xid: Xid
    heuristic_reason: str
    condition: RollbackCondition
    known_point: HistoryPoint
    is_verified: bool
    expected_vote: ExpectedVote
    def __init__(self, xid: _Optional[_Union[Xid, _Mapping]] = ..., heuristic_reason: _Optional[str] = ..., condition: _Optional[_Union[RollbackCondition, str]] = ..., known_point: _Optional[_Union[HistoryPoint, _Mapping]] = ..., is_verified: _Optional[bool] = ..., expected_vote: _Optional[_Union[ExpectedVote, _Mapping]] = ...) -> None: ...

class RollbackResponse(_message.Message):
    __slots__ = ("state", "was_unknown", "heuristic", "retained_age_ms", "time_unix_ms")
    STATE_FIELD_NUMBER: _ClassVar[int]
    WAS_UNKNOWN_FIELD_NUMBER: _ClassVar[int]
    HEURISTIC_FIELD_NUMBER: _ClassVar[int]
    RETAINED_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    TIME_UNIX_MS_FIELD_NUMBER: _ClassVar[int]
    state: BranchState
    was_unknown: bool
    heuristic: bool
    retained_age_ms: int
    time_unix_ms: int
    def __init__(self, state: _Optional[_Union[BranchState, str]] = ..., was_unknown: _Optional[bool] = ..., heuristic: _Optional[bool] = ..., retained_age_ms: _Optional[int] = ..., time_unix_ms: _Optional[int] = ...) -> None: ...

class RecoverRequest(_message.Message):
    __slots__ = ("page_size", "page_token", "filter")
    PAGE_SIZE_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    FILTER_FIELD_NUMBER: _ClassVar[int]
    page_size: int
    page_token: bytes
    filter: BranchFilter
    def __init__(self, page_size: _Optional[int] = ..., page_token: _Optional[bytes] = ..., filter: _Optional[_Union[BranchFilter, _Mapping]] = ...) -> None: ...

class BranchFilter(_message.Message):
    __slots__ = ("format_id", "coordinator_context_prefix", "min_age_ms", "resolver_group")
    FORMAT_ID_FIELD_NUMBER: _ClassVar[int]
    COORDINATOR_CONTEXT_PREFIX_FIELD_NUMBER: _ClassVar[int]
    MIN_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    RESOLVER_GROUP_FIELD_NUMBER: _ClassVar[int]
    format_id: int
    coordinator_context_prefix: bytes
    min_age_ms: int
    resolver_group: int
    def __init__(self, format_id: _Optional[int] = ..., coordinator_context_prefix: _Optional[bytes] = ..., min_age_ms: _Optional[int] = ..., resolver_group: _Optional[int] = ...) -> None: ...

class InDoubtBranch(_message.Message):
    __slots__ = ("xid", "prepare_time_unix_ms", "coordinator_context", "owner")
    XID_FIELD_NUMBER: _ClassVar[int]
    PREPARE_TIME_UNIX_MS_FIELD_NUMBER: _ClassVar[int]
    COORDINATOR_CONTEXT_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    xid: Xid
    prepare_time_unix_ms: int
    coordinator_context: bytes
    owner: bytes
    def __init__(self, xid: _Optional[_Union[Xid, _Mapping]] = ..., prepare_time_unix_ms: _Optional[int] = ..., coordinator_context: _Optional[bytes] = ..., owner: _Optional[bytes] = ...) -> None: ...

class HeuristicBranch(_message.Message):
    __slots__ = ("xid", "state", "reason", "decision_time_unix_ms", "coordinator_context", "owner")
    XID_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    DECISION_TIME_UNIX_MS_FIELD_NUMBER: _ClassVar[int]
    COORDINATOR_CONTEXT_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    xid: Xid
    state: BranchState
    reason: str
    decision_time_unix_ms: int
    coordinator_context: bytes
    owner: bytes
    def __init__(self, xid: _Optional[_Union[Xid, _Mapping]] = ..., state: _Optional[_Union[BranchState, str]] = ..., reason: _Optional[str] = ..., decision_time_unix_ms: _Optional[int] = ..., coordinator_context: _Optional[bytes] = ..., owner: _Optional[bytes] = ...) -> None: ...

class RecoverResponse(_message.Message):
    __slots__ = ("branches", "next_page_token", "heuristic_branches", "is_skipped")
    BRANCHES_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    HEURISTIC_BRANCHES_FIELD_NUMBER: _ClassVar[int]
    IS_SKIPPED_FIELD_NUMBER: _ClassVar[int]
    branches: _containers.RepeatedCompositeFieldContainer[InDoubtBranch]
    next_page_token: bytes
    heuristic_branches: _containers.RepeatedCompositeFieldContainer[HeuristicBranch]
    is_skipped: bool
    def __init__(self, branches: _Optional[_Iterable[_Union[InDoubtBranch, _Mapping]]] = ..., next_page_token: _Optional[bytes] = ..., heuristic_branches: _Optional[_Iterable[_Union[HeuristicBranch, _Mapping]]] = ..., is_skipped: _Optional[bool] = ...) -> None: ...

class ReadRequest(_message.Message):
    __slots__ = ("operations", "lock_timeout_ms")
    OPERATIONS_FIELD_NUMBER: _ClassVar[int]
    LOCK_TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    operations: _containers.RepeatedCompositeFieldContainer[Operation]
    lock_timeout_ms: int
    def __init__(self, operations: _Optional[_Iterable[_Union[Operation, _Mapping]]] = ..., lock_timeout_ms: _Optional[int] = ...) -> None: ...

class ReadResponse(_message.Message):
    __slots__ = ("results",)
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[OperationResult]
    def __init__(self, results: _Optional[_Iterable[_Union[OperationResult, _Mapping]]] = ...) -> None: ...

class ReleaseOutcomesRequest(_message.Message):
    __slots__ = ("format_id", "start_id", "end_id", "gap_start_id", "gap_session", "defers_sync", "defers_response")
    FORMAT_ID_FIELD_NUMBER: _ClassVar[int]
    START_ID_FIELD_NUMBER: _ClassVar[int]
    END_ID_FIELD_NUMBER: _ClassVar[int]
    GAP_START_ID_FIELD_NUMBER: _ClassVar[int]
    GAP_SESSION_FIELD_NUMBER: _ClassVar[int]
    DEFERS_SYNC_FIELD_NUMBER: _ClassVar[int]
    DEFERS_RESPONSE_FIELD_NUMBER: _ClassVar[int]
    format_id: int
    start_id: bytes
    end_id: bytes
    gap_start_id: bytes
    gap_session: Session
    defers_sync: bool
    defers_response: bool
    def __init__(self, format_id: _Optional[int] = ..., start_id: _Optional[bytes] = ..., end_id: _Optional[bytes] = ..., gap_start_id: _Optional[bytes] = ..., gap_session: _Optional[_Union[Session, _Mapping]] = ..., defers_sync: _Optional[bool] = ..., defers_response: _Optional[bool] = ...) -> None: ...

class ReleaseOutcomesResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class HistoryPoint(_message.Message):
    __slots__ = ("store_id", "incarnation", "synced_position", "timeline_ids")
    STORE_ID_FIELD_NUMBER: _ClassVar[int]
    INCARNATION_FIELD_NUMBER: _ClassVar[int]
    SYNCED_POSITION_FIELD_NUMBER: _ClassVar[int]
    TIMELINE_IDS_FIELD_NUMBER: _ClassVar[int]
    store_id: bytes
    incarnation: int
    synced_position: int
    timeline_ids: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, store_id: _Optional[bytes] = ..., incarnation: _Optional[int] = ..., synced_position: _Optional[int] = ..., timeline_ids: _Optional[_Iterable[int]] = ...) -> None: ...

class GetStoreInfoRequest(_message.Message):
    __slots__ = ("expected_store_id", "known_point", "session", "skip_stale_mark", "watch_members", "sends_provisional_responses")
    EXPECTED_STORE_ID_FIELD_NUMBER: _ClassVar[int]
    KNOWN_POINT_FIELD_NUMBER: _ClassVar[int]
    SESSION_FIELD_NUMBER: _ClassVar[int]
    SKIP_STALE_MARK_FIELD_NUMBER: _ClassVar[int]
    WATCH_MEMBERS_FIELD_NUMBER: _ClassVar[int]
    SENDS_PROVISIONAL_RESPONSES_FIELD_NUMBER: _ClassVar[int]
    expected_store_id: bytes
    known_point: HistoryPoint
    session: Session
    skip_stale_mark: bool
    watch_members: bool
    sends_provisional_responses: bool
    def __init__(self, expected_store_id: _Optional[bytes] = ..., known_point: _Optional[_Union[HistoryPoint, _Mapping]] = ..., session: _Optional[_Union[Session, _Mapping]] = ..., skip_stale_mark: _Optional[bool] = ..., watch_members: _Optional[bool] = ..., sends_provisional_responses: _Optional[bool] = ...) -> None: ...

class Session(_message.Message):
    __slots__ = ("owner_id", "epoch")
    OWNER_ID_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    owner_id: bytes
    epoch: int
    def __init__(self, owner_id: _Optional[bytes] = ..., epoch: _Optional[int] = ...) -> None: ...

class GetStoreInfoResponse(_message.Message):
    __slots__ = ("point", "has_rollback_conditions", "member_addresses", "reports_expired_outcomes", "protocol_version", "has_old_votes", "learner_addresses")
    POINT_FIELD_NUMBER: _ClassVar[int]
    HAS_ROLLBACK_CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    MEMBER_ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    REPORTS_EXPIRED_OUTCOMES_FIELD_NUMBER: _ClassVar[int]
    PROTOCOL_VERSION_FIELD_NUMBER: _ClassVar[int]
    HAS_OLD_VOTES_FIELD_NUMBER: _ClassVar[int]
    LEARNER_ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    point: HistoryPoint
    has_rollback_conditions: bool
    member_addresses: _containers.RepeatedScalarFieldContainer[str]
    reports_expired_outcomes: bool
    protocol_version: int
    has_old_votes: bool
    learner_addresses: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, point: _Optional[_Union[HistoryPoint, _Mapping]] = ..., has_rollback_conditions: _Optional[bool] = ..., member_addresses: _Optional[_Iterable[str]] = ..., reports_expired_outcomes: _Optional[bool] = ..., protocol_version: _Optional[int] = ..., has_old_votes: _Optional[bool] = ..., learner_addresses: _Optional[_Iterable[str]] = ...) -> None: ...

class GetBranchRequest(_message.Message):
    __slots__ = ("xid",)
    XID_FIELD_NUMBER: _ClassVar[int]
    xid: Xid
    def __init__(self, xid: _Optional[_Union[Xid, _Mapping]] = ...) -> None: ...

class GetBranchResponse(_message.Message):
    __slots__ = ("state", "in_doubt", "heuristic", "was_heuristic", "may_have_lost_records", "has_unproven_rollback", "age_ms", "retained_age_ms", "time_unix_ms")
    STATE_FIELD_NUMBER: _ClassVar[int]
    IN_DOUBT_FIELD_NUMBER: _ClassVar[int]
    HEURISTIC_FIELD_NUMBER: _ClassVar[int]
    WAS_HEURISTIC_FIELD_NUMBER: _ClassVar[int]
    MAY_HAVE_LOST_RECORDS_FIELD_NUMBER: _ClassVar[int]
    HAS_UNPROVEN_ROLLBACK_FIELD_NUMBER: _ClassVar[int]
    AGE_MS_FIELD_NUMBER: _ClassVar[int]
    RETAINED_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    TIME_UNIX_MS_FIELD_NUMBER: _ClassVar[int]
    state: BranchState
    in_doubt: InDoubtBranch
    heuristic: HeuristicBranch
    was_heuristic: bool
    may_have_lost_records: bool
    has_unproven_rollback: bool
    age_ms: int
    retained_age_ms: int
    time_unix_ms: int
    def __init__(self, state: _Optional[_Union[BranchState, str]] = ..., in_doubt: _Optional[_Union[InDoubtBranch, _Mapping]] = ..., heuristic: _Optional[_Union[HeuristicBranch, _Mapping]] = ..., was_heuristic: _Optional[bool] = ..., may_have_lost_records: _Optional[bool] = ..., has_unproven_rollback: _Optional[bool] = ..., age_ms: _Optional[int] = ..., retained_age_ms: _Optional[int] = ..., time_unix_ms: _Optional[int] = ...) -> None: ...

class ForgetRequest(_message.Message):
    __slots__ = ("xid",)
    XID_FIELD_NUMBER: _ClassVar[int]
    xid: Xid
    def __init__(self, xid: _Optional[_Union[Xid, _Mapping]] = ...) -> None: ...

class ForgetResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class CreateSnapshotRequest(_message.Message):
    __slots__ = ("store_count", "timeout_ms", "exact_prefix", "decision_timeout_ms", "is_evictable")
    STORE_COUNT_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    EXACT_PREFIX_FIELD_NUMBER: _ClassVar[int]
    DECISION_TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    IS_EVICTABLE_FIELD_NUMBER: _ClassVar[int]
    store_count: int
    timeout_ms: int
    exact_prefix: bytes
    decision_timeout_ms: int
    is_evictable: bool
    def __init__(self, store_count: _Optional[int] = ..., timeout_ms: _Optional[int] = ..., exact_prefix: _Optional[bytes] = ..., decision_timeout_ms: _Optional[int] = ..., is_evictable: _Optional[bool] = ...) -> None: ...

class CreateSnapshotResponse(_message.Message):
    __slots__ = ("snapshot_id", "message", "position")
    SNAPSHOT_ID_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    snapshot_id: int
    message: bytes
    position: str
    def __init__(self, snapshot_id: _Optional[int] = ..., message: _Optional[bytes] = ..., position: _Optional[str] = ...) -> None: ...

class AdvanceSnapshotRequest(_message.Message):
    __slots__ = ("messages",)
    MESSAGES_FIELD_NUMBER: _ClassVar[int]
    messages: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, messages: _Optional[_Iterable[bytes]] = ...) -> None: ...

class AdvanceSnapshotResponse(_message.Message):
    __slots__ = ("message", "position")
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    message: bytes
    position: str
    def __init__(self, message: _Optional[bytes] = ..., position: _Optional[str] = ...) -> None: ...

class ReleaseSnapshotRequest(_message.Message):
    __slots__ = ("snapshot_id",)
    SNAPSHOT_ID_FIELD_NUMBER: _ClassVar[int]
    snapshot_id: int
    def __init__(self, snapshot_id: _Optional[int] = ...) -> None: ...

class ReleaseSnapshotResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class LockHolder(_message.Message):
    __slots__ = ("client_name", "is_read")
    CLIENT_NAME_FIELD_NUMBER: _ClassVar[int]
    IS_READ_FIELD_NUMBER: _ClassVar[int]
    client_name: str
    is_read: bool
    def __init__(self, client_name: _Optional[str] = ..., is_read: _Optional[bool] = ...) -> None: ...

class FailedCondition(_message.Message):
    __slots__ = ("key", "field_index")
    KEY_FIELD_NUMBER: _ClassVar[int]
    FIELD_INDEX_FIELD_NUMBER: _ClassVar[int]
    key: bytes
    field_index: int
    def __init__(self, key: _Optional[bytes] = ..., field_index: _Optional[int] = ...) -> None: ...

class Error(_message.Message):
    __slots__ = ("code", "message", "retryable", "state", "blocking_xid", "operation_index", "heuristic", "retry_after_us", "leader_address", "leader_epoch", "store_id", "has_unproven_rollback", "is_loss_accepted", "is_congested", "holder", "limit", "members", "needs_new_snapshot", "failed_condition")
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    RETRYABLE_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    BLOCKING_XID_FIELD_NUMBER: _ClassVar[int]
    OPERATION_INDEX_FIELD_NUMBER: _ClassVar[int]
    HEURISTIC_FIELD_NUMBER: _ClassVar[int]
    RETRY_AFTER_US_FIELD_NUMBER: _ClassVar[int]
    LEADER_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    LEADER_EPOCH_FIELD_NUMBER: _ClassVar[int]
    STORE_ID_FIELD_NUMBER: _ClassVar[int]
    HAS_UNPROVEN_ROLLBACK_FIELD_NUMBER: _ClassVar[int]
    IS_LOSS_ACCEPTED_FIELD_NUMBER: _ClassVar[int]
    IS_CONGESTED_FIELD_NUMBER: _ClassVar[int]
    HOLDER_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    NEEDS_NEW_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    FAILED_CONDITION_FIELD_NUMBER: _ClassVar[int]
    code: ErrorCode
    message: str
    retryable: bool
    state: BranchState
    blocking_xid: Xid
    operation_index: int
    heuristic: bool
    retry_after_us: int
    leader_address: str
    leader_epoch: int
    store_id: bytes
    has_unproven_rollback: bool
    is_loss_accepted: bool
    is_congested: bool
    holder: LockHolder
    limit: OverloadLimit
    members: GroupAddresses
    needs_new_snapshot: bool
    failed_condition: FailedCondition
    def __init__(self, code: _Optional[_Union[ErrorCode, str]] = ..., message: _Optional[str] = ..., retryable: _Optional[bool] = ..., state: _Optional[_Union[BranchState, str]] = ..., blocking_xid: _Optional[_Union[Xid, _Mapping]] = ..., operation_index: _Optional[int] = ..., heuristic: _Optional[bool] = ..., retry_after_us: _Optional[int] = ..., leader_address: _Optional[str] = ..., leader_epoch: _Optional[int] = ..., store_id: _Optional[bytes] = ..., has_unproven_rollback: _Optional[bool] = ..., is_loss_accepted: _Optional[bool] = ..., is_congested: _Optional[bool] = ..., holder: _Optional[_Union[LockHolder, _Mapping]] = ..., limit: _Optional[_Union[OverloadLimit, str]] = ..., members: _Optional[_Union[GroupAddresses, _Mapping]] = ..., needs_new_snapshot: _Optional[bool] = ..., failed_condition: _Optional[_Union[FailedCondition, _Mapping]] = ...) -> None: ...

class GroupAddresses(_message.Message):
    __slots__ = ("own_address", "voter_addresses", "learner_addresses")
    OWN_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    VOTER_ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    LEARNER_ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    own_address: str
    voter_addresses: _containers.RepeatedScalarFieldContainer[str]
    learner_addresses: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, own_address: _Optional[str] = ..., voter_addresses: _Optional[_Iterable[str]] = ..., learner_addresses: _Optional[_Iterable[str]] = ...) -> None: ...

class MultiplexRequest(_message.Message):
    __slots__ = ("request_id", "execute", "prepare", "commit", "rollback", "recover", "read", "release_outcomes", "get_store_info", "get_branch", "forget", "create_snapshot", "advance_snapshot", "release_snapshot")
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    EXECUTE_FIELD_NUMBER: _ClassVar[int]
    PREPARE_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    ROLLBACK_FIELD_NUMBER: _ClassVar[int]
    RECOVER_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    RELEASE_OUTCOMES_FIELD_NUMBER: _ClassVar[int]
    GET_STORE_INFO_FIELD_NUMBER: _ClassVar[int]
    GET_BRANCH_FIELD_NUMBER: _ClassVar[int]
    FORGET_FIELD_NUMBER: _ClassVar[int]
    CREATE_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    ADVANCE_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    RELEASE_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    request_id: int
    execute: ExecuteRequest
    prepare: PrepareRequest
    commit: CommitRequest
    rollback: RollbackRequest
    recover: RecoverRequest
    read: ReadRequest
    release_outcomes: ReleaseOutcomesRequest
    get_store_info: GetStoreInfoRequest
    get_branch: GetBranchRequest
    forget: ForgetRequest
    create_snapshot: CreateSnapshotRequest
    advance_snapshot: AdvanceSnapshotRequest
    release_snapshot: ReleaseSnapshotRequest
    def __init__(self, request_id: _Optional[int] = ..., execute: _Optional[_Union[ExecuteRequest, _Mapping]] = ..., prepare: _Optional[_Union[PrepareRequest, _Mapping]] = ..., commit: _Optional[_Union[CommitRequest, _Mapping]] = ..., rollback: _Optional[_Union[RollbackRequest, _Mapping]] = ..., recover: _Optional[_Union[RecoverRequest, _Mapping]] = ..., read: _Optional[_Union[ReadRequest, _Mapping]] = ..., release_outcomes: _Optional[_Union[ReleaseOutcomesRequest, _Mapping]] = ..., get_store_info: _Optional[_Union[GetStoreInfoRequest, _Mapping]] = ..., get_branch: _Optional[_Union[GetBranchRequest, _Mapping]] = ..., forget: _Optional[_Union[ForgetRequest, _Mapping]] = ..., create_snapshot: _Optional[_Union[CreateSnapshotRequest, _Mapping]] = ..., advance_snapshot: _Optional[_Union[AdvanceSnapshotRequest, _Mapping]] = ..., release_snapshot: _Optional[_Union[ReleaseSnapshotRequest, _Mapping]] = ...) -> None: ...

class MultiplexResponse(_message.Message):
    __slots__ = ("request_id", "execute", "prepare", "commit", "rollback", "recover", "read", "release_outcomes", "get_store_info", "get_branch", "forget", "create_snapshot", "advance_snapshot", "release_snapshot", "error", "synced_position", "token")
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    EXECUTE_FIELD_NUMBER: _ClassVar[int]
    PREPARE_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    ROLLBACK_FIELD_NUMBER: _ClassVar[int]
    RECOVER_FIELD_NUMBER: _ClassVar[int]
    READ_FIELD_NUMBER: _ClassVar[int]
    RELEASE_OUTCOMES_FIELD_NUMBER: _ClassVar[int]
    GET_STORE_INFO_FIELD_NUMBER: _ClassVar[int]
    GET_BRANCH_FIELD_NUMBER: _ClassVar[int]
    FORGET_FIELD_NUMBER: _ClassVar[int]
    CREATE_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    ADVANCE_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    RELEASE_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    SYNCED_POSITION_FIELD_NUMBER: _ClassVar[int]
    TOKEN_FIELD_NUMBER: _ClassVar[int]
    request_id: int
    execute: ExecuteResponse
    prepare: PrepareResponse
    commit: CommitResponse
    rollback: RollbackResponse
    recover: RecoverResponse
    read: ReadResponse
    release_outcomes: ReleaseOutcomesResponse
    get_store_info: GetStoreInfoResponse
    get_branch: GetBranchResponse
    forget: ForgetResponse
    create_snapshot: CreateSnapshotResponse
    advance_snapshot: AdvanceSnapshotResponse
    release_snapshot: ReleaseSnapshotResponse
    error: Error
    synced_position: int
    token: ConfirmationToken
    def __init__(self, request_id: _Optional[int] = ..., execute: _Optional[_Union[ExecuteResponse, _Mapping]] = ..., prepare: _Optional[_Union[PrepareResponse, _Mapping]] = ..., commit: _Optional[_Union[CommitResponse, _Mapping]] = ..., rollback: _Optional[_Union[RollbackResponse, _Mapping]] = ..., recover: _Optional[_Union[RecoverResponse, _Mapping]] = ..., read: _Optional[_Union[ReadResponse, _Mapping]] = ..., release_outcomes: _Optional[_Union[ReleaseOutcomesResponse, _Mapping]] = ..., get_store_info: _Optional[_Union[GetStoreInfoResponse, _Mapping]] = ..., get_branch: _Optional[_Union[GetBranchResponse, _Mapping]] = ..., forget: _Optional[_Union[ForgetResponse, _Mapping]] = ..., create_snapshot: _Optional[_Union[CreateSnapshotResponse, _Mapping]] = ..., advance_snapshot: _Optional[_Union[AdvanceSnapshotResponse, _Mapping]] = ..., release_snapshot: _Optional[_Union[ReleaseSnapshotResponse, _Mapping]] = ..., error: _Optional[_Union[Error, _Mapping]] = ..., synced_position: _Optional[int] = ..., token: _Optional[_Union[ConfirmationToken, _Mapping]] = ...) -> None: ...

class ConfirmationToken(_message.Message):
    __slots__ = ("epoch", "sequence", "process_ids")
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    PROCESS_IDS_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    sequence: int
    process_ids: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, epoch: _Optional[int] = ..., sequence: _Optional[int] = ..., process_ids: _Optional[_Iterable[int]] = ...) -> None: ...

class TokenConfirmation(_message.Message):
    __slots__ = ("is_confirmed", "process_id")
    IS_CONFIRMED_FIELD_NUMBER: _ClassVar[int]
    PROCESS_ID_FIELD_NUMBER: _ClassVar[int]
    is_confirmed: bool
    process_id: int
    def __init__(self, is_confirmed: _Optional[bool] = ..., process_id: _Optional[int] = ...) -> None: ...
