"""Reads that do not wait for a branch in doubt."""

import time

import pytest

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


def test_snapshot_keeps_its_rows_until_it_is_closed_or_the_node_restarts(node, client):
    rows = [(bytes([index]), bytes(1 << 20)) for index in range(5)]
    put_rows(client, rows)
    with client.create_snapshot() as snapshot:
        put_rows(client, [(b"\4", b"new"), (b"\5", b"new")])
        assert list(snapshot.scan()) == rows
        assert snapshot.get(b"\5") is None
    with pytest.raises(xalog.SnapshotExpiredError):
        snapshot.get(b"\0")
    snapshot = client.create_snapshot()
    node.restart(client)
    with pytest.raises(xalog.SnapshotExpiredError):
        snapshot.get(b"\0")


def test_fleet_snapshot_shows_a_half_committed_transaction_and_flags_an_undecided_one(start_node, connect):
    clients = [connect(start_node().endpoint) for _ in range(2)]
    for client in clients:
        for key in (b"half", b"stalled"):
            prepare_put(client, xalog.Xid(7, key), key, b"value")
    clients[0].commit(xalog.Xid(7, b"half"))
    with xalog.FleetSnapshot(clients) as snapshot:
        assert [snapshot[client].get(b"half") for client in clients] == [b"value", b"value"]
        assert not snapshot.has_undecided_write
        assert snapshot[clients[1]].get(b"stalled") is None
        assert snapshot.has_undecided_write


def test_reads_of_one_store_keep_a_fleet_snapshot_from_expiring(start_node, connect):
    clients = [connect(start_node().endpoint) for _ in range(2)]
    with clients[1].create_snapshot(timeout=3) as idle, xalog.FleetSnapshot(clients, timeout=3) as snapshot:
        for _ in range(35):
            snapshot[clients[0]].get(b"key")
            time.sleep(0.1)
        assert snapshot[clients[1]].get(b"key") is None
        with pytest.raises(xalog.SnapshotExpiredError, match="not used for 3s"):
            idle.get(b"key")


def test_fleet_snapshot_has_its_renewal_interval_on_top_of_its_timeout(start_node, connect):
    clients = [connect(start_node().endpoint) for _ in range(2)]
    with xalog.FleetSnapshot(clients, timeout=0.8) as snapshot:
        time.sleep(1.1)
        with pytest.raises(xalog.SnapshotExpiredError, match="not used for 1s"):
            snapshot[clients[1]].get(b"key")
