import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from types import SimpleNamespace

import pytest
from conftest import run_xalog, wait_until

import xalog
from xalog import BranchState


def run_with_disconnection(proxy, call, condition):
    """Closes the proxy's connections once condition holds, and returns the result of call."""
    with ThreadPoolExecutor() as executor:
        result = executor.submit(call)
        wait_until(condition)
        proxy.close_connections()
        return result.result()


def test_transaction_that_was_active_in_a_crash_cannot_continue(client, node):
    transaction = client.begin_transaction()
    transaction.put(b"a", b"1")
    node.restart(client)
    with pytest.raises(xalog.XalogError, match="UNKNOWN_XID"):
        transaction.put(b"b", b"2")
    with pytest.raises(xalog.AlreadyDecidedError):
        transaction.commit()
    assert list(client.scan()) == []


def test_transaction_that_was_active_in_a_crash_is_retried(client, node):
    faults = [lambda: node.restart(client), lambda: None]

    def run_attempt():
        with client.begin_transaction() as transaction:
            transaction.add(b"n", 1)
            faults.pop(0)()
            return transaction.add(b"n", 1)

    assert xalog.run_with_retries(run_attempt, timeout=60) == 2
    assert not faults


HOLD_LOCK = """
import sys, xalog
transaction = xalog.Client(sys.argv[1]).begin_transaction(timeout=600)
transaction.put(b"a", b"1")
print("locked", flush=True)
sys.stdin.read()
"""


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_dead_client_loses_its_locks_and_an_idle_one_keeps_them(
    client, node, connect, cleanup, signal_number
):
    idle_transaction = client.begin_transaction(timeout=600)
    idle_transaction.put(b"b", b"2")
    command = [sys.executable, "-c", HOLD_LOCK, node.endpoint]
    process = cleanup.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    cleanup.callback(process.kill)
    assert process.stdout.readline() == b"locked\n"
    process.send_signal(signal_number)
    assert connect(node.endpoint, lock_timeout=30).get(b"a") is None
    idle_transaction.commit()


FORK_WORKERS = """
import multiprocessing, sys, xalog
client = xalog.Client(sys.argv[1])
def add_one():
    with client.begin_transaction() as transaction:
        transaction.add(b"n", 1)
for _ in range(5):
    add_one()
    worker = multiprocessing.get_context("fork").Process(target=add_one)
    worker.start()
    worker.join()
"""


def test_client_works_in_both_processes_after_a_fork(client, node):
    subprocess.run([sys.executable, "-c", FORK_WORKERS, node.endpoint], check=True, timeout=120)
    assert client.get(b"n") == (10).to_bytes(8, "big")


def test_unreachable_node_is_named(client, node):
    node.kill()
    with pytest.raises(xalog.UnavailableError, match=node.endpoint) as caught:
        client.begin_transaction().commit()
    assert caught.value.retryable


def test_commit_waits_for_a_restart(client, node, xid):
    with client.start_branch(xid) as branch:
        branch.put(b"a", b"1")
    node.kill()
    with ThreadPoolExecutor() as executor:
        commit = executor.submit(client.commit, xid)
        node.start()
        commit.result()
    assert client.get(b"a") == b"1"


def test_lost_commit_response_is_resolved_as_committed(client, proxy, connect):
    with connect(proxy.endpoint).begin_transaction() as transaction:
        transaction.add(b"n", 1)
        proxy.discard("responses")
        run_with_disconnection(
            proxy,
            transaction.commit,
            lambda: client.get_branch_state(transaction.xid) is BranchState.COMMITTED,
        )
    assert transaction.state is BranchState.COMMITTED
    assert client.get(b"n") == (1).to_bytes(8, "big")


def test_lost_commit_request_is_resolved_as_rolled_back(client, proxy, connect):
    transaction = connect(proxy.endpoint).begin_transaction()
    transaction.put(b"a", b"1")
    proxy.discard("requests")
    with pytest.raises(xalog.UnavailableError):
        run_with_disconnection(proxy, transaction.commit, proxy.discarded_request.is_set)
    assert transaction.state is BranchState.ROLLED_BACK
    assert client.get(b"a") is None


def test_silent_connection_is_replaced(client, proxy, connect):
    proxied_client = connect(proxy.endpoint, request_timeout=2)
    transaction = proxied_client.begin_transaction()
    transaction.put(b"a", b"1")
    proxy.discard("requests")
    with pytest.raises(xalog.UnavailableError):
        transaction.commit()
    assert proxied_client.get(b"a") is None


def test_unresolved_commit_is_not_retryable(client, proxy, connect):
    transaction = connect(proxy.endpoint, request_timeout=3).begin_transaction()
    transaction.put(b"a", b"1")
    proxy.discard("responses")
    proxy.refuses_connections = True
    with pytest.raises(xalog.OutcomeUnknownError) as caught:
        run_with_disconnection(
            proxy,
            transaction.commit,
            lambda: client.get_branch_state(transaction.xid) is BranchState.COMMITTED,
        )
    assert not caught.value.retryable
    with pytest.raises(xalog.OutcomeUnknownError):
        transaction.commit()
    assert client.resolve_outcome(caught.value.xid)


@pytest.mark.parametrize("uses_branch", [False, True])
def test_lost_vote_leaves_the_branch_to_the_caller(client, proxy, connect, xid, uses_branch):
    branch = connect(proxy.endpoint).start_branch(xid)
    branch.put(b"a", b"1")
    proxy.discard("responses")
    with pytest.raises(xalog.UnavailableError):
        run_with_disconnection(
            proxy, branch.prepare, lambda: client.get_branch_state(xid) is BranchState.PREPARED
        )
    assert branch.state is BranchState.UNKNOWN
    (branch.rollback if uses_branch else lambda: client.rollback(xid))()
    assert client.get(b"a") is None


def test_empty_disk_never_answers_for_the_old_store(client, node, connect, xid):
    store_id = connect(node.endpoint).get_store_id()
    client.get(b"a")
    node.kill()
    shutil.rmtree(node.directory)
    run_xalog("init", "--data-directory", node.directory)
    node.start()
    for old_client in (client, connect(node.endpoint, store_id=store_id.upper())):
        with pytest.raises(xalog.StaleStoreError):
            old_client.rollback(xid)
        with pytest.raises(xalog.StaleStoreError):
            old_client.recover()
    assert connect(node.endpoint).get_branch_state(xid) is BranchState.UNKNOWN


@pytest.mark.parametrize("has_accepted_loss", [False, True])
def test_old_disk_is_refused(client, node, connect, tmp_path, has_accepted_loss):
    client.get_store_id()
    node.kill()
    if has_accepted_loss:
        run_xalog("accept-data-loss", "--data-directory", node.directory)
    shutil.copytree(node.directory, tmp_path / "image")
    node.start()
    wait_until(client.get_store_id)
    with client.begin_transaction() as transaction:
        transaction.put(b"a", b"1")
    node.kill()
    node.directory = tmp_path / "image"
    node.start()
    with pytest.raises(xalog.StaleStoreError):
        wait_until(lambda: client.get(b"a") is None)
    with pytest.raises(xalog.StaleStoreError):
        connect(node.endpoint).get(b"a")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/forgetful-client-accepts-old-disk.md"
)
def test_new_client_is_not_served_by_an_old_disk(client, node, connect, tmp_path):
    store_id = client.get_store_id()
    node.kill()
    shutil.copytree(node.directory, tmp_path / "image")
    node.start()
    wait_until(client.get_store_id)
    with client.begin_transaction() as transaction:
        transaction.put(b"a", b"1")
    client.close()
    node.kill()
    node.directory = tmp_path / "image"
    node.start()
    new_client = connect(node.endpoint, store_id=store_id)
    with suppress(xalog.StaleStoreError):
        wait_until(new_client.get_store_id)
        assert new_client.get(b"a") == b"1"


def test_expired_commit_is_unknown(start_node, connect):
    client = connect(start_node("--outcome-retention=2s").endpoint)
    with client.begin_transaction() as transaction:
        transaction.put(b"a", b"1")
    wait_until(lambda: client.get_branch_state(transaction.xid) is BranchState.UNKNOWN)
    with pytest.raises(xalog.OutcomeUnknownError, match="expired"):
        client.resolve_outcome(transaction.xid)
    assert client.get_branch_state(transaction.xid) is BranchState.UNKNOWN


def test_expired_commit_is_unknown_after_a_backward_step_of_the_clock(start_node, connect, monkeypatch):
    client = connect(start_node("--outcome-retention=2s").endpoint)
    transaction = client.begin_transaction()
    begin_time_ns = time.time_ns()
    transaction.put(b"a", b"1")
    send_request = transaction._send_request

    def lose_response(request, response_class):
        send_request(request, response_class)
        wait_until(lambda: client.get_branch_state(transaction.xid) is BranchState.UNKNOWN)
        raise xalog.UnavailableError(xalog.ErrorCode.UNAVAILABLE, "the connection is closed")

    monkeypatch.setattr(transaction, "_send_request", lose_response)
    with pytest.raises(xalog.OutcomeUnknownError, match="expired"):
        transaction.commit()
    monkeypatch.setattr(time, "time", lambda: begin_time_ns / 1e9)
    monkeypatch.setattr(time, "time_ns", lambda: begin_time_ns)
    with pytest.raises(xalog.OutcomeUnknownError, match="expired"):
        client.resolve_outcome(transaction.xid)


def test_recent_commit_that_never_arrived_is_resolved_later(start_node, connect, monkeypatch):
    node = start_node("--outcome-retention=1h")
    client = connect(node.endpoint)
    transaction = client.begin_transaction()
    transaction.put(b"a", b"1")

    def lose_request(request, response_class):
        client.close()
        raise xalog.UnavailableError(xalog.ErrorCode.UNAVAILABLE, "the connection is closed")

    monkeypatch.setattr(transaction, "_send_request", lose_request)
    with pytest.raises(xalog.OutcomeUnknownError):
        transaction.commit()
    node.kill()
    node.start()
    assert connect(node.endpoint).resolve_outcome(transaction.xid) is False


def test_unresolved_commit_is_not_retried_after_another_error(client, proxy, connect):
    proxied_client = connect(proxy.endpoint, request_timeout=3)
    transactions = []

    def run_attempt():
        assert not transactions, "the attempt was repeated"
        transaction = proxied_client.begin_transaction()
        transactions.append(transaction)
        transaction.add(b"n", 1)
        proxy.discard("responses")
        proxy.refuses_connections = True
        try:
            transaction.commit()
        finally:
            proxied_client.get(b"status")

    with pytest.raises(xalog.UnavailableError):
        xalog.run_with_retries(run_attempt, timeout=600)


def test_commit_is_unknown_if_the_client_closes_meanwhile(client, proxy, connect):
    proxied_client = connect(proxy.endpoint)
    transaction, later_transaction = proxied_client.begin_transaction(), proxied_client.begin_transaction()
    transaction.put(b"a", b"1")
    proxy.discard("responses")
    with ThreadPoolExecutor() as executor:
        commit = executor.submit(transaction.commit)
        wait_until(lambda: client.get_branch_state(transaction.xid) is BranchState.COMMITTED)
        proxied_client.close()
        with pytest.raises(xalog.OutcomeUnknownError):
            commit.result()
    with pytest.raises(xalog.UnavailableError, match="closed") as caught:
        later_transaction.commit()
    assert not caught.value.retryable


@pytest.mark.parametrize("stops_wall_clock", [False, True])
def test_commit_that_expires_while_the_machine_is_suspended_is_unknown(
    start_node, connect, monkeypatch, stops_wall_clock
):
    client = connect(start_node("--outcome-retention=4s").endpoint)
    transaction = client.begin_transaction()
    transaction.put(b"a", b"1")
    send_request = transaction._send_request

    def lose_response(request, response_class):
        send_request(request, response_class)
        wait_until(lambda: client.get_branch_state(transaction.xid) is BranchState.UNKNOWN)
        raise xalog.UnavailableError(xalog.ErrorCode.UNAVAILABLE, "the connection is closed")

    monkeypatch.setattr(transaction, "_send_request", lose_response)
    # A suspension does not advance the monotonic clock.
    suspension_time = time.time()
    get_wall_time = (lambda: suspension_time) if stops_wall_clock else time.time
    monkeypatch.setattr("xalog._decisions.time", SimpleNamespace(monotonic=lambda: 0.0, time=get_wall_time))
    with pytest.raises(xalog.OutcomeUnknownError, match="expired"):
        transaction.commit()


def test_branch_survives_a_large_response_on_a_slow_link(client, proxy, connect):
    with client.begin_transaction() as transaction:
        transaction.put(b"document", bytes(3_000_000))
        transaction.commit()
    proxy.reads_ahead, proxy.seconds_per_byte = True, 2.5e-6
    with connect(proxy.endpoint).begin_transaction() as transaction:
        transaction.get(b"document")
        transaction.put(b"total", b"1")
        transaction.commit()
