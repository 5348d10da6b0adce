"""Keeps a busy key's backlog from taking every thread of a server. See journal/saturated-rows.md."""

from __future__ import annotations

import threading
import time
from queue import Empty, SimpleQueue

_LASTING_BACKLOG_SECONDS = 15.0
_MAX_BACKLOG_SECONDS = 17.0
"""The difference is the longest gap in a backlog that does not lift the limit."""


class RequestThreads:
    """The thread_count threads on which a process serves requests.

    Once retries after lock conflicts have had a backlog for 15 s, at most half of the threads wait for them.
    Beyond that, the work with the latest turn fails at once. So a burst waits, the longest backlog loses its
    newest work, and a brief conflict on another key is retried.
    """

    def __init__(self, thread_count: int) -> None:
        if thread_count < 1:
            raise ValueError(f"thread_count must be at least 1, but is {thread_count}")
        self._thread_count = thread_count
        self._max_waiter_count = max(1, thread_count // 2)
        self._lock = threading.Lock()
        self._turn_times: dict[SimpleQueue[None], float] = {}
        """By the queue that tells the waiter of its refusal."""
        self._backlog_seconds = 0.0
        """The time in which over a quarter of the threads have waited, less all other time."""
        self._last_update_time = time.monotonic()

    def try_wait_for_turn(self, turn_time: float) -> bool:
        """Waits until that `time.monotonic()`. Returns False if the limit refuses the work first."""
        refusals: SimpleQueue[None] = SimpleQueue()
        try:
            with self._lock:
                self._update_backlog()
                self._turn_times[refusals] = turn_time
                is_lasting = self._backlog_seconds >= _LASTING_BACKLOG_SECONDS
                if is_lasting and len(self._turn_times) > self._max_waiter_count:
                    latest = max(self._turn_times, key=self._turn_times.__getitem__)
                    del self._turn_times[latest]
                    latest.put(None)
            refusals.get(timeout=max(turn_time - time.monotonic(), 0))
        except Empty:
            return True
        finally:
            with self._lock:
                self._update_backlog()
                self._turn_times.pop(refusals, None)
        return False

    def _update_backlog(self) -> None:
        """Must precede each change of the waiters."""
        now = time.monotonic()
        elapsed_seconds, self._last_update_time = now - self._last_update_time, now
        # The threshold is below the limit, so that refusals do not end a backlog.
        if len(self._turn_times) > self._thread_count // 4:
            self._backlog_seconds = min(self._backlog_seconds + elapsed_seconds, _MAX_BACKLOG_SECONDS)
        else:
            self._backlog_seconds = max(self._backlog_seconds - elapsed_seconds, 0)

    def describe_refusal(self) -> str:
        return (
            f"it was not retried, because {self._max_waiter_count} of the {self._thread_count} request"
            " threads already wait for earlier turns at locked keys"
        )
