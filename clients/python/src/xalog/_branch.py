"""Transactions on one node, and branches of distributed transactions."""

from __future__ import annotations

import functools
import os
import sys
from collections import deque
from collections.abc import Callable, Sequence
from types import CodeType, TracebackType
from typing import Concatenate, ParamSpec, TypeVar

from google.protobuf.message import Message

from xalog._channel import Channel, convert_timeout
from xalog._decisions import (
    CommitMarker,
    record_commit_time,
    remove_commit_time,
    resolve_outcome,
    send_decision,
)
from xalog._errors import (
    AlreadyDecidedError,
    ConditionFailedError,
    ErrorCode,
    OutcomeUnknownError,
    UnavailableError,
    XalogError,
)
from xalog._operations import (
    FieldAdd,
    FieldCheck,
    OperationBatch,
    build_add,
    build_check,
    build_delete,
    build_get,
    build_increment,
    build_put,
    build_update,
    decode_sum,
    decode_value,
)
from xalog._reader import OperationBuilder, Reader
from xalog._retry import current_retry_state, record_commit, record_rollback
from xalog._xid import BranchState, Xid, encode_xid
from xalog.v1 import xalog_pb2 as proto

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_Response = TypeVar("_Response", bound=Message)
_SessionType = TypeVar("_SessionType", bound="_Session")


def _extend_try_to_entry(code: CodeType) -> CodeType:
    """Signal handlers and trace functions run at a function's entry, which no try statement can cover.

    The exception table's first entry begins with a flag and its start, and then has its length. Each takes
    one byte below 64. CPython 3.10 has no such table, and runs no signal handler before a leading try.
    """
    if sys.version_info >= (3, 11):
        flagged_start, length, *remainder = code.co_exceptiontable
        end = flagged_start - 0x80 + length
        if end < 64:
            return code.replace(co_exceptiontable=bytes([0x80, end, *remainder]))
    return code


def _abort_on_exception(
    method: Callable[Concatenate[_SessionType, _Parameters], _Result],
) -> Callable[Concatenate[_SessionType, _Parameters], _Result]:
    """Also covers a signal handler's exception, so nothing precedes the try or the assignment."""

    def run_method(
        session: _SessionType, /, *arguments: _Parameters.args, **keywords: _Parameters.kwargs
    ) -> _Result:
        try:
            return method(session, *arguments, **keywords)
        except BaseException as failure:
            if session.state in _UNFINISHED_STATES and session._failure is None:
                session._failure = failure
            session._abort()
            raise

    run_method.__code__ = _extend_try_to_entry(run_method.__code__)
    return functools.wraps(method)(run_method)


_UNFINISHED_STATES = (BranchState.ACTIVE, BranchState.UNKNOWN)


class _Session(Reader):
    """Serializable reads and writes for one thread. Any failure rolls back, even if the caller catches it."""

    def __init__(self, channel: Channel, xid: Xid, timeout: float) -> None:
        self.xid = xid
        self.state = BranchState.ACTIVE
        """The last known state. UNKNOWN after a prepare or commit that got no answer."""
        self._channel = channel
        self._timeout_ms = convert_timeout("timeout", timeout)
        self._token = b""
        self._is_started = False
        self._failure: BaseException | None = None
        self._process_id = os.getpid()

    def get_for_update(self, key: bytes) -> bytes | None:
        """Like `get`, with an exclusive lock."""
        return decode_value(self._run_operation(lambda: build_get(key, for_update=True)))

    @_abort_on_exception
    def put(self, key: bytes, value: bytes) -> None:
        self._run_operation(lambda: build_put(key, value))

    @_abort_on_exception
    def delete(self, key: bytes) -> None:
        self._run_operation(lambda: build_delete(key))

    @_abort_on_exception
    def add(self, key: bytes, delta: int, *, minimum: int | None = None) -> int:
        """Adds delta to the big-endian integer in the value's first 8 bytes, and returns the sum.

        An absent key counts as 0. Raises ConditionFailedError if the sum is below minimum.
        """
        return decode_sum(self._run_operation(lambda: build_add(key, delta, minimum)))

    @_abort_on_exception
    def increment(
        self, key: bytes, delta: int, *, minimum: int | None = None, maximum: int | None = None
    ) -> None:
        """Adds delta to an 8-byte counter. Unlike `add`, it shares the key with other branches' increments.

        An absent key counts as 0. Raises ConditionFailedError if the sum is outside the bounds whichever of
        those branches commit, and waits as for a lock if that depends on their outcomes.
        """
        self._run_operation(lambda: build_increment(key, delta, minimum, maximum))

    @_abort_on_exception
    def update(self, key: bytes, *fields: FieldAdd | FieldCheck) -> None:
        """Runs 1 to 64 operations on the fields of an existing value of at most 4,096 bytes.

        It locks only their bytes, so branches share the key. Raises ConditionFailedError for a failed bound
        or check, an absent key, or a value that ends before a field does.
        """
        self._run_operation(lambda: build_update(key, fields))

    @_abort_on_exception
    def check(self, key: bytes, expected_value: bytes | None) -> None:
        """Raises ConditionFailedError unless the key holds expected_value, or is absent when that is None."""
        self._run_operation(lambda: build_check(key, expected_value))

    @_abort_on_exception
    def execute(self, batch: OperationBatch) -> list[bytes | int | None]:
        """Runs the batch, and returns what each operation's own method would.

        The node accepts 100,000 operations in one transaction, whose keys and values have 65 MiB together.
        """
        if not isinstance(batch, OperationBatch):
            raise TypeError(f"batch is {type(batch).__name__}; expected OperationBatch")
        values: list[bytes | int | None] = []
        try:
            for operations in batch._requests:
                values += [
                    decode_sum(result) if operation.HasField("add") else decode_value(result)
                    for operation, result in zip(
                        operations, self._run_operations(operations.copy), strict=True
                    )
                ]
        except ConditionFailedError as error:
            error.operation_index += len(values)
            raise
        return values

    def rollback(self) -> None:
        """Rolls back an active branch, and does nothing otherwise.

        It cannot fail: if the node is unreachable, the end of the stream frees the branch's locks.
        """
        self._abort()
        if self.state is BranchState.ROLLED_BACK:
            self._failure = None

    def _is_inherited(self) -> bool:
        """A forked child has a copy of its parent's branch, whose state it cannot know."""
        return self._process_id != os.getpid()

    def _build_rollback(self) -> proto.RollbackRequest:
        return proto.RollbackRequest(xid=encode_xid(self.xid))

    def _abort(self, *, waits: bool = True) -> None:
        if self.state is BranchState.ACTIVE and not self._is_inherited():
            self.state = BranchState.ROLLED_BACK
            if self._is_started and waits:
                self._channel.try_call(self._build_rollback(), proto.RollbackResponse)
            elif self._is_started:
                self._channel.send_without_waiting(self._build_rollback())

    @_abort_on_exception
    def _run_operations(self, build_operations: OperationBuilder) -> Sequence[proto.OperationResult]:
        self._check_active()
        return self._send_execute(proto.ExecuteRequest(operations=build_operations())).results

    def _check_active(self) -> None:
        if self._is_inherited():
            message = f"XID {self.xid} belongs to process {self._process_id}, which forked this one"
            raise XalogError(ErrorCode.INVALID_STATE, message)
        if self._failure is not None:
            # The rollback after that failure may itself have been interrupted.
            self._abort()
        if self.state is not BranchState.ACTIVE:
            message = f"XID {self.xid} is in state {self.state.name}"
            if self.state is BranchState.UNKNOWN:
                raise OutcomeUnknownError(ErrorCode.UNAVAILABLE, message, xid=self.xid)
            if self.state is not BranchState.ROLLED_BACK:
                raise XalogError(ErrorCode.INVALID_STATE, message, state=self.state)
            reason = f" after {self._failure}" if self._failure else ""
            error = AlreadyDecidedError(ErrorCode.ALREADY_DECIDED, message + reason, state=self.state)
            if isinstance(self._failure, XalogError):
                error.retryable, error.retry_time = self._failure.retryable, self._failure.retry_time
            raise error
        self._channel.pin_store_id()

    def _send_request(self, request: Message, response_class: type[_Response]) -> _Response:
        result = self._channel.try_call(request, response_class)
        if not isinstance(result, XalogError):
            return result
        if not isinstance(result, UnavailableError):
            # A duplicate XID belongs to another branch, which a rollback from this one would destroy.
            self._is_started &= result.code is not ErrorCode.DUPLICATE_XID
            # The node itself rolled it back: at a restart, or at the end of its stream or timeout.
            result.retryable |= result.code is ErrorCode.UNKNOWN_XID or (
                type(result) is AlreadyDecidedError and result.state is BranchState.ROLLED_BACK
            )
            # The node refused, so the branch is neither prepared nor committed.
            self._failure, self.state = result, BranchState.ACTIVE
        raise result

    def _send_execute(self, request: proto.ExecuteRequest) -> proto.ExecuteResponse:
        request.xid.CopyFrom(encode_xid(self.xid))
        request.branch_token = self._token
        request.lock_timeout_ms = self._channel.lock_timeout_ms
        if retry_state := current_retry_state.get():
            request.transaction_age_ms = retry_state.get_age_ms()
            request.remaining_time_ms = retry_state.get_remaining_time_ms()
        if not self._is_started:
            request.branch_timeout_ms = self._timeout_ms
            request.bind_to_stream = True
        self._is_started = True
        if request.completion != proto.COMPLETION_UNSPECIFIED:
            self.state = BranchState.UNKNOWN
        response = self._send_request(request, proto.ExecuteResponse)
        self._token = response.branch_token
        self.state = BranchState(response.state)
        return response

    def _exit_block(self, exception: BaseException | None, complete: Callable[[], object]) -> None:
        if exception is not None:
            # The garbage collector may close a generator on the very thread that would read the response.
            self._abort(waits=not isinstance(exception, GeneratorExit))
        # A failure that the block caught must not pass for success, unless the block then called rollback.
        elif self.state is BranchState.ACTIVE or self._failure is not None:
            complete()


class Transaction(_Session):
    """A transaction on one node. Its `with` block commits, or rolls back on an exception."""

    def __enter__(self) -> Transaction:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, exception: BaseException | None, trace: TracebackType | None
    ) -> None:
        self._exit_block(exception, self.commit)

    def commit(self) -> None:
        """Returns once the commit is durable. Any XalogError but OutcomeUnknownError means a rollback."""
        self._execute_and_commit([])

    def _execute_and_commit(
        self, operations: list[proto.Operation]
    ) -> Sequence[proto.OperationResult] | None:
        """Returns None if the commit took effect, but its response is lost."""
        record_commit_time(self.xid)
        try:
            return self._send_commit(operations)
        except UnavailableError:
            if self.state is not BranchState.UNKNOWN:
                raise
            if not resolve_outcome(self._channel, self.xid):
                self.state = BranchState.ROLLED_BACK
                raise
            self.state = BranchState.COMMITTED
            self._failure = None
            return None
        finally:
            if self.state is not BranchState.UNKNOWN:
                remove_commit_time(self.xid)
            if self.state is BranchState.ROLLED_BACK:
                record_rollback(self.xid)

    @_abort_on_exception
    def _send_commit(self, operations: list[proto.Operation]) -> Sequence[proto.OperationResult]:
        self._check_active()
        record_commit(self.xid)
        request = proto.ExecuteRequest(operations=operations, completion=proto.COMPLETION_COMMIT)
        return self._send_execute(request).results


class Branch(_Session):
    """One node's part of a distributed transaction. Its `with` block prepares, or rolls back on an exception.

    After the block, the caller logs its decision and calls `Client.commit` or `Client.rollback`.
    """

    def __init__(
        self, channel: Channel, xid: Xid, timeout: float, read_only_markers: deque[CommitMarker]
    ) -> None:
        super().__init__(channel, xid, timeout)
        self._read_only_markers = read_only_markers
        self._commit_marker = CommitMarker.register(xid)

    def __enter__(self) -> Branch:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, exception: BaseException | None, trace: TracebackType | None
    ) -> None:
        self._exit_block(exception, self.prepare)
        if exception is not None and self._may_withdraw_vote():
            if isinstance(exception, GeneratorExit):
                self._channel.send_without_waiting(self._build_rollback())
            else:
                self.rollback()

    def rollback(self) -> None:
        """Rolls back an active branch, or one that may have voted yes. The latter is `Client.rollback`.

        It does nothing once this process has called `Client.commit` for any branch of the global transaction.
        """
        if self._may_withdraw_vote():
            send_decision(self._channel, self._build_rollback(), proto.RollbackResponse)
            self.state = BranchState.ROLLED_BACK
        super().rollback()

    @_abort_on_exception
    def _run_operations(self, build_operations: OperationBuilder) -> Sequence[proto.OperationResult]:
        if self._commit_marker.has_read_only_vote() and self.state is BranchState.ACTIVE:
            message = (
                f"a sibling of XID {self.xid} has voted read-only and released its locks; "
                "run all operations before prepare(allow_read_only=True), "
                "or close the voter's client before another transaction reuses the XID"
            )
            raise XalogError(ErrorCode.INVALID_STATE, message)
        return super()._run_operations(build_operations)

    def _may_withdraw_vote(self) -> bool:
        may_have_voted = self.state in (BranchState.PREPARED, BranchState.UNKNOWN)
        return may_have_voted and not self._is_inherited() and not self._commit_marker.has_commit()

    @_abort_on_exception
    def prepare(self, *, context: bytes = b"", allow_read_only: bool = False) -> BranchState:
        """Returns PREPARED. After an exception the caller must roll back, since the vote may have been yes.

        `Client.recover` returns context. With allow_read_only, a branch without writes releases its locks,
        returns READ_ONLY and needs no decision. That saves a round trip, but is safe only if no branch of the
        transaction writes, and all have run all their operations.
        """
        self._check_active()
        if allow_read_only and self._is_started:
            request = proto.PrepareRequest(
                xid=encode_xid(self.xid), branch_token=self._token, coordinator_context=context
            )
            self.state = BranchState.UNKNOWN
            self.state = BranchState(self._send_request(request, proto.PrepareResponse).state)
            if self.state is BranchState.READ_ONLY:
                self._commit_marker.record_read_only_vote(self._channel)
                self._read_only_markers.append(self._commit_marker)
        else:
            self._send_execute(
                proto.ExecuteRequest(completion=proto.COMPLETION_PREPARE, coordinator_context=context)
            )
        return self.state
