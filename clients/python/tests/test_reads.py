"""Reads that do not wait for a branch in doubt."""

import xalog


def put_rows(client, rows):
    with client.begin_transaction() as transaction:
        for key, value in rows:
            transaction.put(key, value)


def prepare_put(client, xid, key, value):
    branch = client.start_branch(xid)
    branch.put(key, value)
    branch.prepare()


def test_last_committed_reads_flag_an_undecided_write(client, xid):
    put_rows(client, [(b"a", b"old"), (b"b", b"old")])
    prepare_put(client, xid, b"a", b"new")
    assert client.get_last_committed(b"a") == xalog.LastCommitted(b"old", True)
    assert client.get_last_committed(b"c") == xalog.LastCommitted(None, False)
    assert list(client.scan_last_committed(end_key=b"b")) == [xalog.LastCommitted([(b"a", b"old")], True)]
    assert list(client.scan_last_committed(limit=1, reverse=True)) == [
        xalog.LastCommitted([(b"b", b"old")], False)
    ]
    client.commit(xid)
    assert client.get_last_committed(b"a") == xalog.LastCommitted(b"new", False)
