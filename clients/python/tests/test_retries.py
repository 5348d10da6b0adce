from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import grpc
import pytest

import xalog
from xalog.v1 import xalog_pb2 as proto


class FakeClock:
    now = 1024.0

    def monotonic(self):
        return self.now

    def sleep(self, seconds):
        self.now += seconds


class MockNode:
    """Refuses each Execute with the next of `advised_delays`. A Rollback takes 0.25 s of the fake clock."""

    def __init__(self, clock):
        self.clock = clock
        self.advised_delays = iter(())
        self.requests = []
        self.protocol_version = 1
        handlers = {"Multiplex": grpc.stream_stream_rpc_method_handler(self.answer_requests)}
        service = grpc.method_handlers_generic_handler("xalog.v1.ResourceManager", handlers)
        self.server = grpc.server(ThreadPoolExecutor(1), [service])
        self.endpoint = f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()

    def answer_requests(self, messages, context):
        for request in map(proto.MultiplexRequest.FromString, messages):
            response = proto.MultiplexResponse(request_id=request.request_id)
            getattr(response, request.WhichOneof("request")).SetInParent()
            if request.HasField("execute"):
                response.error.CopyFrom(self.refuse_execute(request.execute))
            elif request.HasField("get_store_info"):
                response.get_store_info.protocol_version = self.protocol_version
            elif request.HasField("rollback"):
                self.clock.sleep(0.25)
            yield response.SerializeToString()

    def refuse_execute(self, request):
        self.requests.append(request)
        retry_after_us = int(next(self.advised_delays, 0) * 1e6)
        return proto.Error(code=proto.ERROR_CODE_LOCK_CONFLICT, retryable=True, retry_after_us=retry_after_us)


@pytest.fixture
def mock_node(monkeypatch, cleanup):
    node = MockNode(FakeClock())
    cleanup.callback(node.server.stop, None)
    for module in ("_retry", "_errors"):
        monkeypatch.setattr(f"xalog.{module}.time", node.clock)
    return node


def add_one(client):
    with client.begin_transaction() as transaction:
        return transaction.add(b"n", 1)


def add_one_and_catch_conflict(client):
    with client.begin_transaction() as transaction, suppress(xalog.LockConflictError):
        transaction.add(b"n", 1)


@pytest.mark.parametrize("run_attempt", [add_one, add_one_and_catch_conflict])
def test_attempts_follow_the_advice_and_end_at_once_when_it_exceeds_the_deadline(
    mock_node, connect, run_attempt
):
    client = connect(mock_node.endpoint, store_id="0" * 32)
    mock_node.advised_delays = iter([2, 0.125, 3, 5])
    with pytest.raises(xalog.XalogError, match="LOCK_CONFLICT"):
        xalog.run_with_retries(lambda: run_attempt(client), timeout=10)
    times = [(request.transaction_age_ms, request.remaining_time_ms) for request in mock_node.requests]
    assert times == [(0, 10000), (2000, 8000), (2250, 7750), (5250, 4750)]
    assert mock_node.clock.now == FakeClock.now + 5.5

    with pytest.raises(xalog.LockConflictError):
        add_one(client)
    assert not mock_node.requests[-1].HasField("remaining_time_ms")


def test_attempts_without_advice_back_off_until_the_deadline(mock_node):
    start_times = []

    def run_attempt():
        start_times.append(mock_node.clock.now - FakeClock.now)
        raise xalog.XalogError(xalog.ErrorCode.OVERLOADED, "", retryable=True)

    with pytest.raises(xalog.XalogError, match="OVERLOADED"):
        xalog.run_with_retries(run_attempt, timeout=1)
    assert 15 <= len(start_times) <= 27
    assert 0.9 <= start_times[-1] < 1


def test_node_with_an_older_protocol_version_gets_no_request(mock_node, connect):
    mock_node.protocol_version = 0
    client = connect(mock_node.endpoint, store_id="0" * 32)
    with pytest.raises(xalog.XalogError, match=r"protocol version 0, .* upgrade nodes before clients"):
        xalog.run_with_retries(lambda: add_one(client))
    assert mock_node.requests == []


def test_node_of_protocol_version_1_gets_no_fields(mock_node, connect):
    client = connect(mock_node.endpoint, store_id="0" * 32)
    for send_request in (
        lambda: client.get_ranges(b"key", (0, 1)),
        lambda: list(client.scan_keys()),
        lambda: client.estimate_range(prefix=b"key"),
        lambda: client.delete_range(prefix=b"key"),
        lambda: client.begin_transaction().get_ranges(b"key", (0, 1)),
        lambda: client.begin_transaction().update(b"key", xalog.FieldAdd(0, 1)),
    ):
        with pytest.raises(xalog.XalogError, match=r"protocol version 1, .* ranged gets require 2"):
            xalog.run_with_retries(send_request)
    assert mock_node.requests == []


def test_conflicting_threads_each_commit_once(client):
    def run_transaction(_):
        return xalog.run_with_retries(lambda: add_one(client), timeout=120)

    with ThreadPoolExecutor(8) as executor:
        assert sorted(executor.map(run_transaction, range(50))) == list(range(1, 51))


def count_attempts(run_attempt, error_class):
    attempt_count = 0

    def run_counted_attempt():
        nonlocal attempt_count
        attempt_count += 1
        run_attempt()

    with pytest.raises(error_class):
        xalog.run_with_retries(run_counted_attempt)
    return attempt_count


def test_failed_condition_is_not_retried(client):
    assert (
        count_attempts(lambda: client.begin_transaction().check(b"a", b""), xalog.ConditionFailedError) == 1
    )


@pytest.mark.parametrize(
    "commit",
    [
        lambda client, _: add_one(client),
        lambda client, _: xalog.run_with_retries(lambda: add_one(client)),
        xalog.Client.commit,
    ],
)
def test_attempt_that_committed_is_not_retried(client, xid, commit):
    client.begin_transaction().put(b"locked", b"")
    with client.start_branch(xid) as branch:
        branch.put(b"a", b"")

    def run_attempt():
        commit(client, xid)
        client.get(b"locked")

    assert count_attempts(run_attempt, xalog.LockConflictError) == 1


def test_undelivered_decision_of_another_thread_is_not_retried(proxy, connect, xid):
    proxy.refuses_connections = True
    client = connect(proxy.endpoint, request_timeout=0.05)
    with ThreadPoolExecutor(1) as executor:
        assert (
            count_attempts(lambda: executor.submit(client.commit, xid).result(), xalog.UnavailableError) == 1
        )
