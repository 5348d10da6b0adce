import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import xalog


def run_conflicting_work(threads, key, delay, code=xalog.ErrorCode.LOCK_CONFLICT):
    error_type = xalog.LockConflictError if code == xalog.ErrorCode.LOCK_CONFLICT else xalog.XalogError
    errors = [error_type(code, f"{key} is locked", retryable=True, retry_time=time.monotonic() + delay)]

    def run_attempt():
        if errors:
            raise errors.pop()
        return key

    return xalog.run_with_retries(run_attempt, timeout=1000, request_threads=threads)


def advance_clock(threads, seconds):
    threads._last_update_time -= seconds


def start_waiter(executor, threads, delay):
    waiter_count = len(threads._turn_times)
    result = executor.submit(run_conflicting_work, threads, "hot", delay)
    while len(threads._turn_times) == waiter_count and not result.done():
        time.sleep(0.001)
    return result


def test_a_burst_waits_and_is_forgotten():
    threads = xalog.RequestThreads(2)
    with ThreadPoolExecutor(1) as executor:
        for _ in range(3):
            advance_clock(threads, 100)
            waiter = start_waiter(executor, threads, 0.2)
            advance_clock(threads, 8)
            assert run_conflicting_work(threads, "hot", 0.001) == "hot"
            assert waiter.result() == "hot"


def test_latest_turn_fails_once_half_of_the_threads_wait():
    threads = xalog.RequestThreads(2)
    with ThreadPoolExecutor(2) as executor:
        earlier = start_waiter(executor, threads, 50)
        advance_clock(threads, 15)
        later = executor.submit(run_conflicting_work, threads, "hot", 100)
        with pytest.raises(xalog.LockConflictError, match=r"hot is locked; .* 1 of the 2 request threads"):
            later.result()

        assert run_conflicting_work(threads, "unreachable", 0, xalog.ErrorCode.UNAVAILABLE) == "unreachable"
        assert not earlier.done()
        assert run_conflicting_work(threads, "cold", 0.001) == "cold"
        assert isinstance(earlier.exception(), xalog.LockConflictError)
