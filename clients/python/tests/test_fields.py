import pickle

import pytest

import xalog
from xalog import FieldAdd, FieldCheck


def encode_sailing(slot_count):
    return slot_count.to_bytes(8, "big") + b"open"


@pytest.fixture(autouse=True)
def insert_sailing(client):
    with client.begin_transaction() as transaction:
        transaction.put(b"sailing", encode_sailing(10))


def test_branch_in_doubt_shares_the_row_with_updates_and_ranged_reads(client, xid):
    with client.start_branch(xid) as branch:
        branch.update(b"sailing", FieldCheck(8, b"open"), FieldAdd(0, -6, minimum=0))
    with client.begin_transaction() as transaction:
        assert transaction.get_ranges(b"sailing", (10, 2), (8, 1)) == b"eno"
        transaction.update(b"sailing", FieldAdd(0, -3, minimum=0))
    assert client.get_ranges(b"sailing", (8, 4), read_committed=True) == b"open"
    assert client.get_ranges(b"absent", (8, 4)) is None
    client.commit(xid)
    assert client.get(b"sailing") == encode_sailing(1)


def test_snapshot_keeps_its_ranges(client):
    with client.create_snapshot() as snapshot:
        with client.begin_transaction() as transaction:
            transaction.update(b"sailing", FieldAdd(0, -1))
        assert snapshot.get_ranges(b"sailing", (7, 1)) == bytes([10])


@pytest.mark.parametrize(
    ("add_operation", "expected_key", "expected_field_index"),
    [
        (lambda batch: batch.update(b"sailing", FieldAdd(0, 1), FieldCheck(8, b"full")), b"sailing", 1),
        (lambda batch: batch.update(b"sailing", FieldAdd(0, 1, maximum=10)), b"sailing", 0),
        (lambda batch: batch.update(b"absent", FieldAdd(0, 1)), b"absent", None),
        (lambda batch: batch.get_ranges(b"sailing", (0, 1), (12, 1)), b"sailing", 1),
        (lambda batch: batch.increment(b"counter", -1, minimum=0), b"counter", None),
    ],
)
def test_failed_condition_names_its_key_operation_and_field(
    client, add_operation, expected_key, expected_field_index
):
    batch = xalog.OperationBatch()
    batch.put(b"booking", b"")
    add_operation(batch)
    with pytest.raises(xalog.ConditionFailedError) as failure, client.begin_transaction() as transaction:
        transaction.execute(batch)
    error = pickle.loads(pickle.dumps(failure.value))
    assert (error.key, error.operation_index, error.field_index) == (expected_key, 1, expected_field_index)


def test_invalid_fields_and_ranges_are_refused(client):
    with pytest.raises(ValueError, match="ranges is empty"):
        client.get_ranges(b"sailing")
    with pytest.raises(ValueError, match="-1"):
        client.get_ranges(b"sailing", (-1, 1))
    with pytest.raises(TypeError, match="expected FieldAdd or FieldCheck"):
        client.begin_transaction().update(b"sailing", [FieldAdd(0, 1)])
