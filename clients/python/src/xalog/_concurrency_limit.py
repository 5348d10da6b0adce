"""Limits the attempts in flight while the nodes report congestion.

Conflicts grow with the square of the transactions in flight, so a backlog waits here, before its transactions
begin. The rules and constants are those of the Rust client's concurrency_limit.rs; see journal/congestion.md.
"""

from __future__ import annotations

import bisect
import math
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import wraps
from queue import Empty, SimpleQueue
from typing import Concatenate, ParamSpec, TypeVar

from xalog._errors import ErrorCode, XalogError

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")

_MIN_LIMIT = 4
_LIMIT_INCREMENT = 0.1
_CONGESTION_THRESHOLD = 2 * _LIMIT_INCREMENT
_CONGESTION_SAMPLE_COUNT = 64
_SLOW_ATTEMPT_RATIO = 4
_DOUBLING_INTERVAL = 0.1
_RETRY_QUEUE_PENALTY = 1.0


@dataclass(eq=False)
class _Waiter:
    """It has no Event, whose lock stays held if a signal handler raises inside `set`."""

    position: float
    is_granted: bool = False
    wakeups: SimpleQueue[None] = field(default_factory=SimpleQueue)

    def wait_for_wakeup(self, timeout: float) -> bool:
        """Returns is_granted."""
        with suppress(Empty):
            self.wakeups.get(timeout=max(timeout, 0))
        return self.is_granted


def _hold_lock(
    method: Callable[Concatenate[ConcurrencyLimit, _Parameters], _Result],
) -> Callable[Concatenate[ConcurrencyLimit, _Parameters], _Result]:
    """Python 3.14 runs signal handlers after `with` has acquired a lock, and before it covers the block."""

    @wraps(method)
    def call_method(
        limit: ConcurrencyLimit, /, *arguments: _Parameters.args, **keywords: _Parameters.kwargs
    ) -> _Result:
        is_entered = False
        try:
            with limit._lock:
                is_entered = True
                return method(limit, *arguments, **keywords)
        except BaseException:
            if not is_entered:
                # No other call may precede the release, because a second signal could interrupt it.
                try:  # noqa: SIM105
                    limit._lock.release()
                except RuntimeError:
                    # An RLock refuses a thread whose wait for it was interrupted.
                    pass
            raise

    return call_method


class ConcurrencyLimit:
    """Without congestion there is no limit."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._waiters: list[_Waiter] = []
        """By position."""
        self._limit = math.inf
        self._running_count = 0
        self._congested_ratio = 0.0
        self._typical_time = 0.1
        """A running 33rd percentile of the attempts' durations."""
        self._doubling_time = 0.0
        """When the limit doubles, unless an attempt reports congestion first."""

    def acquire_permit(self, start_time: float, deadline: float, *, is_retry: bool = False) -> None:
        """Raises OVERLOADED after half of the time until deadline. Otherwise release_permit must follow.

        start_time is that of the first attempt. The oldest work goes first, but a retry counts as younger,
        because its key is contended.
        """
        if self._try_acquire_permit():
            return
        waiter = _Waiter(start_time + is_retry * _RETRY_QUEUE_PENALTY)
        try:
            self._add_waiter(waiter)
            self._wait_for_grant(waiter, (deadline - time.monotonic()) / 2)
        except BaseException:
            self._remove_waiter(waiter)
            raise

    @_hold_lock
    def _try_acquire_permit(self) -> bool:
        self._admit_waiters()
        is_available = self._running_count < self._limit
        self._running_count += is_available
        return is_available

    @_hold_lock
    def _add_waiter(self, waiter: _Waiter) -> None:
        bisect.insort(self._waiters, waiter, key=lambda other: other.position)
        self._admit_waiters()

    @_hold_lock
    def _remove_waiter(self, waiter: _Waiter) -> None:
        self._running_count -= waiter.is_granted
        with suppress(ValueError):
            self._waiters.remove(waiter)
        self._admit_waiters()

    def _wait_for_grant(self, waiter: _Waiter, max_wait: float) -> None:
        arrival_time = time.monotonic()
        elapsed = 0.0
        # The wake-ups apply the doublings. Their intervals grow, so that a long queue costs few.
        while not waiter.wait_for_wakeup(min(max(elapsed / 2, _DOUBLING_INTERVAL), max_wait - elapsed)):
            elapsed = time.monotonic() - arrival_time
            self._check_waiter(waiter, elapsed, max_wait)

    @_hold_lock
    def _check_waiter(self, waiter: _Waiter, elapsed: float, max_wait: float) -> None:
        self._admit_waiters()
        if elapsed >= max_wait and not waiter.is_granted:
            message = (
                "lock conflicts have reduced this client's concurrency limit to "
                f"{math.ceil(self._limit)}, and the attempt was not admitted within {elapsed:.3f} s"
            )
            raise XalogError(ErrorCode.OVERLOADED, message, retryable=True)

    @_hold_lock
    def release_permit(self, attempt_time: float, *, is_congested: bool) -> None:
        # A slow store that a minority of the attempts use must not limit the others.
        is_congested &= attempt_time <= _SLOW_ATTEMPT_RATIO * self._typical_time
        is_longer = attempt_time > self._typical_time
        self._typical_time += self._typical_time / 32 + 1e-6 if is_longer else -self._typical_time / 16
        self._congested_ratio += (is_congested - self._congested_ratio) / _CONGESTION_SAMPLE_COUNT
        if is_congested:
            if self._congested_ratio > _CONGESTION_THRESHOLD:
                self._limit = min(self._limit, self._running_count)
            self._limit = max(self._limit - 1, _MIN_LIMIT)
            self._doubling_time = time.monotonic() + _DOUBLING_INTERVAL
        else:
            self._limit += _LIMIT_INCREMENT * (1 + _MIN_LIMIT / self._limit)
        self._running_count -= 1
        self._admit_waiters()

    def _admit_waiters(self) -> None:
        # Attempts that wait for a stalled node report nothing, and must not keep the others out.
        while math.isfinite(self._limit) and self._doubling_time <= time.monotonic():
            self._limit *= 2.0
            self._doubling_time += _DOUBLING_INTERVAL
        # The steps are idempotent, so the next call completes them after a signal handler's exception.
        while self._waiters and (self._running_count < self._limit or self._waiters[0].is_granted):
            waiter = self._waiters[0]
            self._running_count += not waiter.is_granted
            waiter.is_granted = True
            waiter.wakeups.put(None)
            del self._waiters[0]
