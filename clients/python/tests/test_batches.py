import pytest

import xalog


def build_puts(count, value=b"value"):
    batch = xalog.OperationBatch()
    for index in range(count):
        batch.put(b"%06d" % index, value)
    return batch


def test_batch_runs_in_order_and_returns_each_result(client):
    batch = xalog.OperationBatch()
    batch.check(b"a", None)
    batch.put(b"a", b"")
    batch.get(b"a")
    batch.add(b"sum", -5)
    batch.increment(b"counter", 2, minimum=0, maximum=2)
    batch.delete(b"a")
    batch.get_for_update(b"a")
    with client.begin_transaction() as transaction:
        assert transaction.execute(batch) == [None, None, b"", -5, None, None, None]
        assert transaction.execute(xalog.OperationBatch()) == []
    assert client.get_many([b"counter", b"a"]) == [(2).to_bytes(8, "big"), None]
    assert client.get_many([]) == []


def test_failed_operation_rolls_back_the_whole_branch(client, xid):
    batch = build_puts(3)
    batch.check(b"000001", b"other")
    branch = client.start_branch(xid)
    branch.put(b"earlier", b"value")
    with pytest.raises(xalog.ConditionFailedError, match="000001"):
        branch.execute(batch)
    assert client.get_branch_state(xid) is xalog.BranchState.ROLLED_BACK
    assert list(client.scan()) == []


def test_large_batch_keeps_its_results_and_indexes_across_requests(client):
    value = bytes(1 << 20)
    batch = build_puts(5, value)
    batch.get(b"000000")
    batch.add(b"sum", 7)
    assert len(batch) == 7
    assert len(batch._requests) > 1
    with client.begin_transaction() as transaction:
        assert transaction.execute(batch) == [None] * 5 + [value, 7]
    batch = build_puts(5, b"x" * len(value))
    batch.check(b"000001", value)
    with pytest.raises(xalog.ConditionFailedError) as failure:
        client.begin_transaction().execute(batch)
    assert failure.value.operation_index == 5
    assert client.get(b"000000") == value


@pytest.mark.parametrize(
    "call", [lambda session: session.execute([(b"a", b"b")]), lambda session: session.get_many(b"key")]
)
def test_argument_of_another_type_rolls_back(client, call):
    transaction = client.begin_transaction()
    with pytest.raises(TypeError, match="expected"):
        call(transaction)
    assert transaction.state is xalog.BranchState.ROLLED_BACK


def test_documented_limits(client):
    keys = [b"%06d" % index for index in range(100_001)]
    for batch in build_puts(100_001), build_puts(66, bytes(1 << 20)), build_puts(80, bytes(1 << 20)):
        with pytest.raises(xalog.XalogError, match=r"INVALID_ARGUMENT.*limit"):
            client.begin_transaction().execute(batch)
    with client.begin_transaction() as transaction:
        transaction.execute(build_puts(100_000))
    assert client.get_many(keys[1:]) == [b"value"] * 99_999 + [None]
    with pytest.raises(xalog.XalogError, match=r"INVALID_ARGUMENT.*limit"):
        client.get_many(keys)


def test_get_many_reads_own_writes_and_snapshots(client):
    with client.create_snapshot() as snapshot:
        with client.begin_transaction() as transaction:
            transaction.execute(build_puts(2))
            assert transaction.get_many(iter([b"000001", b"000002"])) == [b"value", None]
        assert snapshot.get_many([b"000000", b"000001"]) == [None, None]
