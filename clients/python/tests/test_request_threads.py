import time
from concurrent.futures import ThreadPoolExecutor, as_completed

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


def test_latest_turn_fails_once_half_of_the_threads_wait():
    threads = xalog.RequestThreads(2)
    with ThreadPoolExecutor(2) as executor:
        earlier, later = (executor.submit(run_conflicting_work, threads, "hot", delay) for delay in (50, 100))
        assert next(as_completed([earlier, later])) is later
        with pytest.raises(xalog.LockConflictError, match=r"hot is locked; .* 1 of the 2 request threads"):
            later.result()

        assert run_conflicting_work(threads, "unreachable", 0, xalog.ErrorCode.UNAVAILABLE) == "unreachable"
        assert not earlier.done()
        assert run_conflicting_work(threads, "cold", 0.001) == "cold"
        assert isinstance(earlier.exception(), xalog.LockConflictError)
