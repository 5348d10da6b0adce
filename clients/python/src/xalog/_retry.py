"""Retries with a deadline, at the times that the nodes advise."""

from __future__ import annotations

import os
import random
import time
from collections.abc import Callable
from contextvars import ContextVar
from dataclasses import replace
from functools import cache, partial
from typing import TypeVar

from xalog._channel import convert_timeout
from xalog._concurrency_limit import ConcurrencyLimit
from xalog._errors import LockConflictError, UndeliveredDecisionError, XalogError
from xalog._request_threads import RequestThreads
from xalog._xid import Xid

_Result = TypeVar("_Result")

_MIN_BACKOFF = 0.001
_MAX_BACKOFF = 0.1
_MAX_AGE_MS = 2**32 - 1


class RetryState:
    """What the attempts of one `run_with_retries` call share."""

    def __init__(self, timeout: float) -> None:
        self._timeout_ms = convert_timeout("timeout", timeout)
        self.start_time = time.monotonic()
        self.deadline = self.start_time + timeout
        self.is_retry = False
        self.commit_xids: set[Xid] = set()
        """The commits that were sent, and are not proven to have failed."""

    def get_age_ms(self) -> int:
        return min(int((time.monotonic() - self.start_time) * 1000), _MAX_AGE_MS)

    def get_remaining_time_ms(self) -> int:
        return max(self._timeout_ms - self.get_age_ms(), 0)


current_retry_state: ContextVar[RetryState | None] = ContextVar("xalog_retry_state", default=None)


def record_commit(xid: Xid) -> None:
    """Precedes a commit. It ends the current retries, because another attempt could repeat the writes."""
    if state := current_retry_state.get():
        state.commit_xids.add(xid)


def record_rollback(xid: Xid) -> None:
    """Follows the proof that the commit of xid has not taken effect, and never will."""
    if state := current_retry_state.get():
        state.commit_xids.discard(xid)


def run_with_retries(
    run_attempt: Callable[[], _Result],
    *,
    timeout: float = 10.0,
    request_threads: RequestThreads | None = None,
) -> _Result:
    """Calls run_attempt until it returns, fails for good, or cannot start again within timeout seconds.

    Each call must use new XIDs, and roll back its prepared branches before it raises. Its requests on this
    thread tell the node the work's age and remaining time. No attempt follows one that may have committed
    anything on this thread, or that raised UndeliveredDecisionError or OutcomeUnknownError.

    While the nodes report congestion, an attempt first waits for others of this process. After half of the
    remaining time, it raises OVERLOADED instead.

    A server passes request_threads, so that the writers of one busy key cannot take all of its threads.
    """
    state = RetryState(timeout)
    if current_retry_state.get() is None:
        run_attempt = partial(_run_with_permit, run_attempt, state)
    token = current_retry_state.set(state)
    try:
        return _run_attempts(run_attempt, state, request_threads)
    finally:
        current_retry_state.reset(token)
        # An enclosing call must not repeat the commits either.
        for xid in state.commit_xids:
            record_commit(xid)


@cache
def _get_concurrency_limit(_process_id: int) -> ConcurrencyLimit:
    """A forked process must not inherit the lock and the permits of its parent's other threads."""
    return ConcurrencyLimit()


def _run_with_permit(run_attempt: Callable[[], _Result], state: RetryState) -> _Result:
    limit = _get_concurrency_limit(os.getpid())
    limit.acquire_permit(state.start_time, state.deadline, is_retry=state.is_retry)
    start_time, is_congested = time.monotonic(), False
    try:
        return run_attempt()
    except XalogError as error:
        is_congested = error.is_congested
        raise
    finally:
        limit.release_permit(time.monotonic() - start_time, is_congested=is_congested)


def _run_attempts(
    run_attempt: Callable[[], _Result], state: RetryState, request_threads: RequestThreads | None
) -> _Result:
    backoff = _MIN_BACKOFF
    while True:
        try:
            return run_attempt()
        except XalogError as error:
            if not error.retryable or state.commit_xids or isinstance(error, UndeliveredDecisionError):
                raise
            now = time.monotonic()
            retry_time = max(now, error.retry_time or now + backoff * random.uniform(0.5, 1))
            if retry_time >= state.deadline:
                raise
            if not (request_threads and isinstance(error, LockConflictError)):
                time.sleep(retry_time - now)
            elif not request_threads.try_wait_for_turn(retry_time):
                raise replace(
                    error, message=f"{error.message}; {request_threads.describe_refusal()}"
                ) from None
        state.is_retry = True
        backoff = min(2 * backoff, _MAX_BACKOFF)
