"""Decisions, and the outcome of an unanswered one-phase commit."""

from __future__ import annotations

import math
import time
from typing import ClassVar
from weakref import WeakValueDictionary, ref

from xalog._channel import Channel
from xalog._errors import (
    AlreadyDecidedError,
    ErrorCode,
    HeuristicError,
    OutcomeUnknownError,
    UnavailableError,
    UndeliveredDecisionError,
    XalogError,
)
from xalog._retry import record_commit, record_rollback
from xalog._xid import BranchState, Xid, decode_xid, encode_xid
from xalog.v1 import xalog_pb2 as proto

# The monotonic and the wall time before each one-phase commit whose outcome this process has not learnt.
# Any client may ask for it again.
_commit_times: dict[Xid, tuple[float, float]] = {}


class CommitMarker:
    """Tells the branches of one global transaction that this process has begun to commit it.

    Their cleanup must then withdraw no vote, whichever node or client the commit was for.
    """

    _markers: ClassVar[WeakValueDictionary[tuple[int, bytes], CommitMarker]] = WeakValueDictionary()

    def __init__(self, xid: Xid) -> None:
        self._key = (xid.format_id, xid.global_transaction_id)
        self._read_only_channels: list[ref[Channel]] = []

    @classmethod
    def register(cls, xid: Xid) -> CommitMarker:
        marker = cls(xid)
        return cls._markers.setdefault(marker._key, marker)

    @classmethod
    def mark_commit(cls, xid: Xid) -> None:
        cls._markers.pop(cls(xid)._key, None)

    def record_read_only_vote(self, channel: Channel) -> None:
        self._read_only_channels.append(ref(channel))

    def has_read_only_vote(self) -> bool:
        """Whether a branch has released its locks. A closed client's XIDs may be reused on other stores."""
        channels = (reference() for reference in self._read_only_channels)
        return any(channel and channel.close.alive for channel in channels)

    def has_commit(self) -> bool:
        """Two threads that register at once can make this true too, which only leaves a branch in doubt."""
        return self._markers.get(self._key) is not self


def send_decision(
    channel: Channel,
    request: proto.CommitRequest | proto.RollbackRequest,
    response_class: type[proto.CommitResponse | proto.RollbackResponse],
) -> None:
    try:
        response = channel.call_with_retries(request, response_class)
    except XalogError as error:
        if error.retryable or isinstance(error, UnavailableError):
            raise UndeliveredDecisionError(error.code, error.message, error.retryable, error.state) from None
        # Either decision is correct for a branch that voted read-only.
        if isinstance(error, AlreadyDecidedError) and error.state is BranchState.READ_ONLY:
            return
        raise
    if response.heuristic:
        state = BranchState(response.state)
        message = f"an operator decided XID {decode_xid(request.xid)} as {state.name}"
        raise HeuristicError(ErrorCode.ALREADY_DECIDED, message, state=state)


def record_commit_time(xid: Xid) -> None:
    _commit_times.setdefault(xid, (time.monotonic(), time.time()))


def remove_commit_time(xid: Xid) -> None:
    _commit_times.pop(xid, None)


def _get_commit_age(xid: Xid, node_time: float) -> float:
    """An upper bound of the seconds since the commit was sent, or infinity if another process sent it."""
    monotonic_time, wall_time = _commit_times.get(xid, (-math.inf, -math.inf))
    # The monotonic clock stops while the machine is suspended, and the wall clock may step back.
    # If both have stopped, only the node's clock has that time.
    return max(time.monotonic() - monotonic_time, time.time() - wall_time, node_time - wall_time)


def resolve_outcome(channel: Channel, xid: Xid) -> bool:
    record_commit(xid)
    # A full node records a conditional rollback of an unknown XID for as long as it serves deletes.
    request = proto.RollbackRequest(xid=encode_xid(xid), condition=proto.ROLLBACK_CONDITION_UNLESS_FENCED)
    try:
        response = channel.call_with_retries(request, proto.RollbackResponse)
    except XalogError as error:
        if isinstance(error, AlreadyDecidedError) and error.state is BranchState.COMMITTED:
            return True
        message = f"the outcome of XID {xid} is unknown: {error.message}"
        raise OutcomeUnknownError(ErrorCode.UNAVAILABLE, message, xid=xid) from error
    commit_age = _get_commit_age(xid, response.time_unix_ms / 1000)
    if response.HasField("retained_age_ms") and commit_age * 1000 >= response.retained_age_ms:
        message = (
            f"the outcome of XID {xid} is unknown: the node has no record of it, and it may have expired"
        )
        raise OutcomeUnknownError(ErrorCode.UNKNOWN_XID, message, xid=xid)
    record_rollback(xid)
    return False
