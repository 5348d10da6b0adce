import pytest
from test_faults import run_with_disconnection

import xalog

ROW_COUNT = 5000


@pytest.fixture(autouse=True)
def insert_rows(client):
    batch = xalog.OperationBatch()
    for key in [b"a", *(b"b/%04d" % index for index in range(ROW_COUNT)), b"c"]:
        batch.put(key, b"value")
    with client.begin_transaction() as transaction:
        transaction.execute(batch)


def test_range_delete_skips_and_names_a_key_in_doubt(client, xid):
    assert client.estimate_range(prefix=b"b/") == xalog.RangeEstimate(ROW_COUNT, ROW_COUNT * 11, True)
    with client.start_branch(xid) as branch:
        branch.put(b"b/0007", b"new")
    delete = client.delete_range(prefix=b"b/")
    assert (delete.row_count, delete.is_exact, delete.resume_key) == (ROW_COUNT - 1, True, None)
    assert (delete.skipped_count, delete.skipped_keys) == (1, [b"b/0007"])
    client.commit(xid)
    assert list(client.scan_keys()) == [b"a", b"b/0007", b"c"]
    assert client.delete_range(b"", b"c").byte_count == 15


def test_range_delete_requires_an_upper_bound(client):
    for arguments in [(), (b"a",), (b"c", b"a")]:
        with pytest.raises(xalog.XalogError, match="INVALID_ARGUMENT"):
            client.delete_range(*arguments)
    assert client.estimate_range().row_count == ROW_COUNT + 2


@pytest.mark.parametrize("direction", ["requests", "responses"])
def test_count_is_exact_unless_a_committed_batch_lost_its_response(client, proxy, connect, direction):
    delete = xalog.RangeDelete(connect(proxy.endpoint), prefix=b"b/")
    delete.run_batch()
    next_key = delete.resume_key
    proxy.discard(direction)
    if direction == "requests":
        run_with_disconnection(proxy, delete.run, proxy.discarded_request.is_set)
    else:
        run_with_disconnection(proxy, delete.run, lambda: client.get_last_committed(next_key).value is None)
    assert delete.is_exact == (delete.row_count == ROW_COUNT) == (direction == "requests")
    assert list(client.scan_keys()) == [b"a", b"c"]
