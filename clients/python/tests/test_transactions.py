import pickle
import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

import xalog


def test_block_commits_and_reads_its_own_writes(client):
    with client.begin_transaction() as transaction:
        transaction.put(b"a", b"")
        transaction.put(b"b", b"2")
        transaction.put(b"c", b"3")
        transaction.delete(b"b")
        transaction.check(b"a", b"")
        transaction.check(b"b", None)
        assert transaction.add(b"n", -5) == -5
        assert transaction.get_for_update(b"b") is None
        assert list(transaction.scan(b"a", b"d")) == [(b"a", b""), (b"c", b"3")]
        assert list(transaction.scan(b"a", b"d", limit=1, reverse=True)) == [(b"c", b"3")]
    assert transaction.state is xalog.BranchState.COMMITTED
    assert (client.get(b"a"), client.get(b"b")) == (b"", None)
    assert [key for key, _ in client.scan()] == [b"a", b"c", b"n"]
    assert [key for key, _ in client.scan(b"b", limit=1)] == [b"c"]
    assert list(client.scan(limit=0)) == []
    with pytest.raises(xalog.XalogError, match="COMMITTED"):
        transaction.put(b"a", b"late")


def test_exception_rolls_back_and_frees_locks(client):
    with suppress(KeyboardInterrupt), client.begin_transaction() as transaction:
        transaction.put(b"a", b"1")
        raise KeyboardInterrupt
    assert client.get(b"a") is None


@pytest.mark.parametrize("expected_value", [b"1", b"other"])
def test_explicit_rollback_ends_the_block_without_an_exception(client, expected_value):
    with client.begin_transaction() as transaction:
        transaction.put(b"a", b"1")
        with suppress(xalog.ConditionFailedError):
            transaction.check(b"a", expected_value)
        transaction.rollback()
    assert client.get(b"a") is None


@pytest.mark.parametrize(
    ("operation", "error_class"),
    [
        (lambda transaction: transaction.add(b"n", -1, minimum=0), xalog.ConditionFailedError),
        (lambda transaction: transaction.increment(b"n", -1, minimum=0), xalog.ConditionFailedError),
        (lambda transaction: transaction.increment(b"n", 1, maximum=0), xalog.ConditionFailedError),
        (lambda transaction: transaction.increment(b"a", 1), xalog.XalogError),
        (lambda transaction: transaction.increment(b"n", None), TypeError),
        (lambda transaction: transaction.check(b"a", b"other"), xalog.ConditionFailedError),
        (lambda transaction: transaction.put(b"b", bytes(9 << 20)), xalog.XalogError),
        (lambda transaction: transaction.put(b"b", None), TypeError),
        (lambda transaction: transaction.get("text"), TypeError),
        (lambda transaction: transaction.add(b"n", 2**63), ValueError),
    ],
)
def test_caught_failure_still_fails_the_block(client, operation, error_class):
    def run_block():
        with client.begin_transaction() as transaction:
            transaction.put(b"a", b"1")
            with pytest.raises(error_class):
                operation(transaction)

    with pytest.raises(xalog.AlreadyDecidedError) as caught:
        run_block()
    assert not caught.value.retryable
    assert client.get(b"a") is None


def test_oversized_request_is_not_retryable(client):
    with pytest.raises(xalog.XalogError, match="INVALID_ARGUMENT") as caught:
        client.begin_transaction().put(b"a", bytes(73 << 20))
    assert not caught.value.retryable


def test_lock_conflict_names_the_holder(client):
    with client.begin_transaction() as transaction:
        transaction.put(b"a", b"1")
        with pytest.raises(xalog.LockConflictError) as caught:
            client.get(b"a")
    copy = pickle.loads(pickle.dumps(caught.value))
    assert (copy.xid, copy.retryable) == (transaction.xid, True)


def test_read_committed_holds_no_lock_and_sees_no_undecided_write(client):
    with client.begin_transaction() as reader:
        assert reader.get(b"tariff", read_committed=True) is None
        with client.begin_transaction() as writer:
            writer.put(b"tariff", b"900")
            with pytest.raises(xalog.LockConflictError):
                client.get(b"tariff", read_committed=True)
        assert reader.get(b"tariff", read_committed=True) == b"900"


def test_counter_sells_beside_a_branch_in_doubt_and_is_never_oversold(client, node, xid):
    def change_slots(delta):
        with suppress(xalog.LockConflictError):
            with client.begin_transaction() as transaction:
                transaction.increment(b"slots", delta, minimum=0)
            return delta
        return 0

    change_slots(30)
    with client.start_branch(xid) as branch:
        branch.increment(b"slots", -6, minimum=0)
    node.restart(client)
    with ThreadPoolExecutor(8) as executor:
        assert sum(executor.map(change_slots, [-1] * 40)) == -24
    client.commit(xid)
    assert client.get(b"slots") == bytes(8)


def test_timeout_rolls_back(client, node, connect):
    client.get_store_id()
    transaction = client.begin_transaction(timeout=1)
    transaction.put(b"a", b"1")
    assert connect(node.endpoint, lock_timeout=30).get(b"a") is None
    with pytest.raises(xalog.XalogError):
        transaction.commit()
    assert transaction.state is xalog.BranchState.ROLLED_BACK


def test_scan_continues_past_the_response_size_limit(client):
    generator = random.Random(1)
    rows = [(bytes([index]), generator.randbytes(5 << 20)) for index in range(8)]
    with client.begin_transaction() as transaction:
        for key, value in rows:
            transaction.put(key, value)
    assert list(client.scan()) == rows
    assert list(client.scan(limit=7)) == rows[:7]
    assert list(client.scan(reverse=True)) == rows[::-1]
    assert list(client.scan(b"\1", b"\7", limit=3, reverse=True)) == rows[6:3:-1]


def test_threads_sharing_a_client_lose_no_update(node, connect):
    client = connect(node.endpoint, lock_timeout=60)

    def increment_counter(_):
        with client.begin_transaction() as transaction:
            transaction.put(b"n", b"%d" % (int(transaction.get_for_update(b"n") or 0) + 1))

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(increment_counter, range(100)))
    assert client.get(b"n") == b"100"
