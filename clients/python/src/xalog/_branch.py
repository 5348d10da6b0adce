"""Transactions on one node, and branches of distributed transactions."""

from __future__ import annotations

import contextlib
import operator
from collections.abc import Callable, Iterator
from types import TracebackType

from xalog._channel import Channel, convert_timeout
from xalog._errors import AlreadyDecidedError, ErrorCode, OutcomeUnknownError, UnavailableError, XalogError
from xalog._reader import Reader, check_bytes
from xalog._retry import current_retry_state, record_commit
from xalog._xid import BranchState, Xid, encode_xid
from xalog.v1 import xalog_pb2 as proto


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

    def get_for_update(self, key: bytes) -> bytes | None:
        """Like `get`, with an exclusive lock."""
        return self._read_value(key, for_update=True)

    def put(self, key: bytes, value: bytes) -> None:
        self._run_operation(
            lambda: proto.Operation(
                put=proto.Put(key=check_bytes("key", key), value=check_bytes("value", value))
            )
        )

    def delete(self, key: bytes) -> None:
        self._run_operation(lambda: proto.Operation(delete=proto.Delete(key=check_bytes("key", key))))

    def add(self, key: bytes, delta: int, *, minimum: int | None = None) -> int:
        """Adds delta to the big-endian integer in the value's first 8 bytes, and returns the sum.

        An absent key counts as 0. Raises ConditionFailedError if the sum is below minimum.
        """
        result = self._run_operation(
            lambda: proto.Operation(add=proto.Add(key=check_bytes("key", key), delta=delta, minimum=minimum))
        )
        return int.from_bytes(result.value, "big", signed=True)

    def increment(
        self, key: bytes, delta: int, *, minimum: int | None = None, maximum: int | None = None
    ) -> None:
        """Adds delta to an 8-byte counter. Unlike `add`, it shares the key with other branches' increments.

        An absent key counts as 0. Raises ConditionFailedError if the sum is outside the bounds whichever of
        those branches commit, and waits as for a lock if that depends on their outcomes.
        """
        self._run_operation(
            lambda: proto.Operation(
                increment=proto.Increment(
                    key=check_bytes("key", key), delta=operator.index(delta), minimum=minimum, maximum=maximum
                )
            )
        )

    def check(self, key: bytes, expected_value: bytes | None) -> None:
        """Raises ConditionFailedError unless the key holds expected_value, or is absent when that is None."""
        self._run_operation(
            lambda: proto.Operation(
                check=proto.Check(key=check_bytes("key", key), expected_value=expected_value)
            )
        )

    def rollback(self) -> None:
        """Rolls back an active branch, and does nothing otherwise.

        It cannot fail: if the node is unreachable, the end of the stream frees the branch's locks.
        """
        self._abort()
        if self.state is BranchState.ROLLED_BACK:
            self._failure = None

    def _abort(self) -> None:
        if self.state is BranchState.ACTIVE:
            self.state = BranchState.ROLLED_BACK
            if self._is_started:
                with contextlib.suppress(XalogError):
                    request = proto.RollbackRequest(xid=encode_xid(self.xid))
                    self._channel.call(request, proto.RollbackResponse)

    def _run_operation(self, build_operation: Callable[[], proto.Operation]) -> proto.OperationResult:
        with self._guard_request():
            return self._send_execute(proto.ExecuteRequest(operations=[build_operation()])).results[0]

    @contextlib.contextmanager
    def _guard_request(self) -> Iterator[None]:
        """Refuses a finished branch, and rolls back on any exception, KeyboardInterrupt included."""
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
        try:
            self._channel.pin_store_id()
            yield
        except BaseException as failure:
            self._failure = failure
            if isinstance(failure, XalogError) and not isinstance(failure, UnavailableError):
                # The node refused, so the branch is neither prepared nor committed.
                self.state = BranchState.ACTIVE
                # A duplicate XID belongs to another branch, which a rollback from this one would destroy.
                self._is_started &= failure.code is not ErrorCode.DUPLICATE_XID
                # The node itself rolled it back: at a restart, or at the end of its stream or timeout.
                failure.retryable |= failure.code is ErrorCode.UNKNOWN_XID or (
                    type(failure) is AlreadyDecidedError and failure.state is BranchState.ROLLED_BACK
                )
            self._abort()
            raise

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
        response = self._channel.call(request, proto.ExecuteResponse)
        self._token = response.branch_token
        self.state = BranchState(response.state)
        return response

    def _exit_block(self, exception: BaseException | None, complete: Callable[[], object]) -> None:
        if exception is not None:
            self._abort()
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
        try:
            with self._guard_request():
                self._send_execute(proto.ExecuteRequest(completion=proto.COMPLETION_COMMIT))
        except UnavailableError:
            if self.state is not BranchState.UNKNOWN:
                raise
            if not resolve_outcome(self._channel, self.xid):
                self.state = BranchState.ROLLED_BACK
                raise
            self.state = BranchState.COMMITTED
            self._failure = None
        record_commit()


class Branch(_Session):
    """One node's part of a distributed transaction. Its `with` block prepares, or rolls back on an exception.

    The caller then logs its decision and calls `Client.commit` or `Client.rollback`.
    """

    def __enter__(self) -> Branch:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, exception: BaseException | None, trace: TracebackType | None
    ) -> None:
        self._exit_block(exception, self.prepare)

    def prepare(self, *, context: bytes = b"", allow_read_only: bool = False) -> BranchState:
        """Returns PREPARED. After an exception the caller must roll back, since the vote may have been yes.

        `Client.recover` returns context. With allow_read_only, a branch without writes releases its locks,
        returns READ_ONLY and needs no decision. That saves a round trip, but is serializable only if every
        other branch of the transaction has already run all its operations.
        """
        with self._guard_request():
            if allow_read_only and self._is_started:
                request = proto.PrepareRequest(
                    xid=encode_xid(self.xid), branch_token=self._token, coordinator_context=context
                )
                self.state = BranchState.UNKNOWN
                self.state = BranchState(self._channel.call(request, proto.PrepareResponse).state)
            else:
                self._send_execute(
                    proto.ExecuteRequest(completion=proto.COMPLETION_PREPARE, coordinator_context=context)
                )
        return self.state


def resolve_outcome(channel: Channel, xid: Xid) -> bool:
    try:
        channel.call_with_retries(proto.RollbackRequest(xid=encode_xid(xid)), proto.RollbackResponse)
    except XalogError as error:
        if isinstance(error, AlreadyDecidedError) and error.state is BranchState.COMMITTED:
            record_commit()
            return True
        message = f"the outcome of XID {xid} is unknown: {error.message}"
        raise OutcomeUnknownError(ErrorCode.UNAVAILABLE, message, xid=xid) from error
    return False
