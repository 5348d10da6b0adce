import itertools
import math
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from types import SimpleNamespace

import pytest
from conftest import wait_until

import xalog
from xalog._concurrency_limit import ConcurrencyLimit
from xalog._errors import decode_error
from xalog.v1 import xalog_pb2 as proto

MAX_PERMIT_COUNT = 1000


def set_time(monkeypatch, seconds):
    monkeypatch.setattr("xalog._concurrency_limit.time", SimpleNamespace(monotonic=lambda: seconds))


@pytest.fixture
def limit(monkeypatch):
    limit = ConcurrencyLimit()
    set_time(monkeypatch, 0.0)
    monkeypatch.setattr("xalog._retry._get_concurrency_limit", lambda _: limit)
    return limit


def take_free_permits(limit):
    """Returns how many permits needed no wait."""
    for count in range(MAX_PERMIT_COUNT):
        try:
            limit.acquire_permit(0, deadline=0)
        except xalog.XalogError:
            return count
    return MAX_PERMIT_COUNT


def report_congestion():
    def fail_attempt():
        raise decode_error(proto.Error(code=proto.ERROR_CODE_LOCK_CONFLICT, is_congested=True), "node")

    for _ in range(20):
        with pytest.raises(xalog.LockConflictError):
            xalog.run_with_retries(fail_attempt)


def test_congestion_sets_a_limit_that_doubles_while_attempts_are_stalled(limit, monkeypatch):
    report_congestion()
    assert take_free_permits(limit) == 4
    with pytest.raises(xalog.XalogError, match=r"OVERLOADED: .* concurrency limit to 4"):
        limit.acquire_permit(0, deadline=0)
    set_time(monkeypatch, 0.35)
    assert take_free_permits(limit) == 32 - 4


def test_nested_call_takes_no_second_permit(limit):
    report_congestion()
    assert xalog.run_with_retries(lambda: xalog.run_with_retries(lambda: take_free_permits(limit))) == 3


def test_congestion_of_a_slow_minority_sets_no_limit(limit):
    for index in range(601):
        is_congested = index >= 200 and index % 3 == 0
        limit.acquire_permit(0, deadline=0)
        limit.release_permit(0.05 if is_congested else 0.002, is_congested=is_congested)
    assert take_free_permits(limit) == MAX_PERMIT_COUNT


def test_only_later_attempts_queue_as_retries(limit, monkeypatch):
    retry_flags = []
    monkeypatch.setattr(limit, "acquire_permit", lambda *_, is_retry: retry_flags.append(is_retry))

    def run_attempt():
        if len(retry_flags) < 3:
            raise decode_error(proto.Error(code=proto.ERROR_CODE_LOCK_CONFLICT, retryable=True), "node")

    xalog.run_with_retries(run_attempt)
    assert retry_flags == [False, True, True]


def test_oldest_work_goes_first_and_a_retry_counts_as_one_second_younger(limit):
    report_congestion()
    take_free_permits(limit)
    admitted = []

    def run_attempt(start_time):
        limit.acquire_permit(start_time, deadline=3600, is_retry=start_time == 0)
        admitted.append(start_time)
        limit.release_permit(0, is_congested=True)

    with ThreadPoolExecutor(4) as executor:
        for index, start_time in enumerate([0.2, 0, 0.1, 2]):
            future = executor.submit(run_attempt, start_time)
            while len(limit._waiters) <= index and not future.done():
                time.sleep(0.001)
        limit.release_permit(0, is_congested=True)
    assert admitted == [0.1, 0.2, 0, 2]


def try_interrupt_release(event_index):
    """Raises at the event_index-th point of release_permit at which Python would run a signal handler."""
    limit, event_indexes = ConcurrencyLimit(), itertools.count()
    limit._limit, limit._doubling_time = 1, math.inf
    limit.acquire_permit(0, deadline=0)

    def raise_at_event(frame, event, argument):
        is_in_limit = "xalog/_concurrency_limit" in frame.f_code.co_filename + frame.f_back.f_code.co_filename
        if is_in_limit and event in ("call", "c_return") and next(event_indexes) == event_index:
            raise InterruptedError

    with ThreadPoolExecutor(1) as executor:
        waiter = executor.submit(limit.acquire_permit, 0, deadline=time.monotonic() + 120)
        wait_until(lambda: limit._waiters)
        with suppress(InterruptedError):
            sys.setprofile(raise_at_event)
            limit.release_permit(0, is_congested=False)
        sys.setprofile(None)
        limit._limit = 4
        waiter.result()
    limit.release_permit(0, is_congested=False)
    assert not limit._waiters
    return next(event_indexes) > event_index


def test_exception_from_any_point_of_a_release_loses_no_waiter():
    assert all(map(try_interrupt_release, range(3)))
    assert not all(map(try_interrupt_release, range(3, 100)))


class InterruptedLock:
    """Raises where Python 3.14 runs signal handlers: after the acquisition, and outside the `with` block."""

    def __init__(self, lock):
        self.acquire, self.release = lock.acquire, lock.release

    def __enter__(self):
        self.acquire()
        raise InterruptedError

    def __exit__(self, *_):
        self.release()


def test_exception_directly_after_an_acquisition_releases_the_lock(limit):
    lock = limit._lock
    limit._lock = InterruptedLock(lock)
    with pytest.raises(InterruptedError):
        xalog.run_with_retries(lambda: None)
    with ThreadPoolExecutor(1) as executor:
        assert executor.submit(lock.acquire, blocking=False).result()
