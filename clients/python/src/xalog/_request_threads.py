"""Keeps a busy key's backlog from taking every thread of a server. See journal/saturated-rows.md."""

from __future__ import annotations

import threading
import time
from queue import Empty, SimpleQueue


class RequestThreads:
    """The thread_count threads on which a process serves requests.

    At most half of them wait to retry after a lock conflict. Beyond that, the work with the latest turn fails
    at once. So the longest backlog loses its newest work, and a brief conflict on another key is retried.
    """

    def __init__(self, thread_count: int) -> None:
        if thread_count < 1:
            raise ValueError(f"thread_count must be at least 1, but is {thread_count}")
        self._thread_count = thread_count
        self._max_waiter_count = max(1, thread_count // 2)
        self._lock = threading.Lock()
        self._turn_times: dict[SimpleQueue[None], float] = {}
        """By the queue that tells the waiter of its refusal."""

    def try_wait_for_turn(self, turn_time: float) -> bool:
        """Waits until that `time.monotonic()`. Returns False once half of the threads have earlier turns."""
        refusals: SimpleQueue[None] = SimpleQueue()
        try:
            with self._lock:
                self._turn_times[refusals] = turn_time
                if len(self._turn_times) > self._max_waiter_count:
                    latest = max(self._turn_times, key=self._turn_times.__getitem__)
                    del self._turn_times[latest]
                    latest.put(None)
            refusals.get(timeout=max(turn_time - time.monotonic(), 0))
        except Empty:
            return True
        finally:
            with self._lock:
                self._turn_times.pop(refusals, None)
        return False

    def describe_refusal(self) -> str:
        return (
            f"it was not retried, because {self._max_waiter_count} of the {self._thread_count} request"
            " threads already wait for earlier turns at locked keys"
        )
