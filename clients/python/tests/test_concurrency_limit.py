import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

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
