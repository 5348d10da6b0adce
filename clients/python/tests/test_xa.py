import gc
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime, timedelta, timezone

import pytest
from conftest import run_xalog, wait_until

import xalog
from xalog import BranchState
from xalog.v1 import xalog_pb2 as proto


def prepare_put(client, xid, key=b"a"):
    with client.start_branch(xid) as branch:
        branch.put(key, b"1")
    assert branch.state is BranchState.PREPARED


@pytest.mark.parametrize(
    ("decision", "contrary", "state", "value"),
    [
        ("commit", "rollback", BranchState.COMMITTED, b"1"),
        ("rollback", "commit", BranchState.ROLLED_BACK, None),
    ],
)
class TestDecisions:
    def test_prepared_branch_survives_a_crash(self, client, node, xid, decision, contrary, state, value):
        with client.start_branch(xid) as branch:
            branch.put(b"a", b"1")
            assert branch.prepare(context=b"billing") is BranchState.PREPARED
        node.restart(client)
        [listed] = client.recover().in_doubt
        assert (listed.xid, listed.context) == (xid, b"billing")
        assert abs(datetime.now(timezone.utc) - listed.prepare_time) < timedelta(hours=1)
        with pytest.raises(xalog.LockConflictError):
            client.get(b"a")

        getattr(client, decision)(xid)
        getattr(client, decision)(xid)
        with pytest.raises(xalog.AlreadyDecidedError) as caught:
            getattr(client, contrary)(xid)
        assert (type(caught.value), caught.value.state) == (xalog.AlreadyDecidedError, state)
        assert (client.get(b"a"), client.get_branch_state(xid)) == (value, state)
        assert client.recover() == xalog.RecoveryList([], [])

    def test_operator_decision_is_reported_until_forgotten(
        self, client, node, xid, decision, contrary, state, value
    ):
        prepare_put(client, xid)
        run_xalog(decision, "--endpoint", node.endpoint, "--reason", "manager lost", str(xid))
        for call in (decision, contrary):
            with pytest.raises(xalog.HeuristicError) as caught:
                getattr(client, call)(xid)
            assert caught.value.state is state
        [listed] = client.recover().heuristic
        assert (listed.xid, listed.state, listed.reason) == (xid, state, "manager lost")

        client.forget(xid)
        getattr(client, decision)(xid)
        assert client.recover() == xalog.RecoveryList([], [])
        assert client.get(b"a") == value


def test_reader_keeps_its_locks_by_default(client, xid):
    with client.start_branch(xid) as branch:
        branch.get(b"a")
    with pytest.raises(xalog.LockConflictError):
        client.begin_transaction().put(b"a", b"1")
    client.commit(xid)
    assert client.get_branch_state(xid) is BranchState.COMMITTED


def test_read_only_vote_frees_the_locks(client):
    xid = create_unique_xid()
    with client.start_branch(xid) as branch:
        branch.get(b"a")
        assert branch.prepare(allow_read_only=True) is BranchState.READ_ONLY
    client.begin_transaction().put(b"a", b"1")
    assert client.recover().in_doubt == []
    client.commit(xid)


def test_reused_xid_cannot_roll_back_the_branch_that_owns_it(client, xid):
    prepare_put(client, xid)
    with pytest.raises(xalog.XalogError, match="DUPLICATE_XID"):
        prepare_put(client, xid, key=b"b")
    client.commit(xid)
    assert list(client.scan()) == [(b"a", b"1")]


def test_unknown_xid_is_not_reported_as_committed(client, xid):
    assert client.get_branch_state(xid) is BranchState.UNKNOWN
    with pytest.raises(xalog.XalogError, match="UNKNOWN_XID"):
        client.commit(xid)


def test_released_outcome_is_refused(client, xid):
    prepare_put(client, xid)
    client.commit(xid)
    client.release_outcomes(xid.format_id, b"a", b"c")
    with pytest.raises(xalog.XalogError, match="OUTCOME_RELEASED"):
        client.commit(xid)


def test_recover_returns_every_page(client):
    xids = {xalog.Xid(1, b"%d" % index) for index in range(1100)}
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda xid: client.start_branch(xid).prepare(), xids))
    assert {branch.xid for branch in client.recover().in_doubt} == xids


@pytest.mark.parametrize("has_commit", [False, True])
def test_exception_after_a_vote_rolls_back_unless_a_sibling_is_committing(client, xid, has_commit):
    sibling_xid = xalog.Xid(xid.format_id, xid.global_transaction_id, b"sibling")
    prepare_put(client, sibling_xid, key=b"b")

    def run_block():
        with client.start_branch(xid) as branch:
            branch.put(b"a", b"1")
            branch.prepare(context=b"booking")
            if has_commit:
                client.commit(sibling_xid)
            raise KeyError

    with pytest.raises(KeyError):
        run_block()
    assert client.get_branch_state(xid) is (BranchState.PREPARED if has_commit else BranchState.ROLLED_BACK)


def test_add_refuses_none(client):
    with pytest.raises(TypeError):
        client.begin_transaction().add(b"n", None)


def test_decision_that_is_refused_for_now_is_resent(client, node, connect, xid, monkeypatch):
    """A node refuses a repeated decision while it repairs the table that has the outcome."""
    prepare_put(client, xid)
    refusal = proto.Error(code=proto.ERROR_CODE_OVERLOADED, retryable=True)
    refused_client = connect(node.endpoint, request_timeout=0.1)
    monkeypatch.setattr(
        refused_client._channel._connection, "run_request", lambda *_: proto.MultiplexResponse(error=refusal)
    )
    with pytest.raises(xalog.UndeliveredDecisionError, match="OVERLOADED"):
        refused_client.commit(xid)

    connection = client._channel._connection
    attempts = [lambda *_: proto.MultiplexResponse(error=refusal), connection.run_request]
    monkeypatch.setattr(connection, "run_request", lambda *arguments: attempts.pop(0)(*arguments))
    client.commit(xid)
    assert not attempts


def create_unique_xid():
    return xalog.Xid(7, uuid.uuid4().bytes)


def test_early_vote_keeps_its_read_locks_until_the_decision(client, node, xid):
    with client.start_branch(xid) as branch:
        branch.get(b"read")
        list(branch.scan(b"range/a", b"range/z"))
    node.restart(client)
    for key in (b"read", b"range/m"):
        with pytest.raises(xalog.LockConflictError), client.begin_transaction() as transaction:
            transaction.put(key, b"1")


def test_operation_after_a_siblings_read_only_vote_is_refused(client, start_node, connect):
    other_client, xid = connect(start_node().endpoint), create_unique_xid()
    wait_until(other_client.get_store_id)
    reader = client.start_branch(xid)
    reader.get(b"a")
    reader.prepare(allow_read_only=True)
    del reader
    gc.collect()
    with pytest.raises(xalog.XalogError, match="voted read-only"), other_client.start_branch(xid) as writer:
        writer.put(b"b", b"1")
    assert other_client.recover().in_doubt == []


def test_xid_of_a_closed_clients_read_only_vote_can_be_reused_on_another_store(client, start_node, connect):
    other_client, xid = connect(start_node().endpoint), create_unique_xid()
    wait_until(other_client.get_store_id)
    reader = client.start_branch(xid)
    reader.get(b"a")
    reader.prepare(allow_read_only=True)
    client.close()
    with other_client.start_branch(xid) as writer:
        writer.put(b"b", b"1")
    assert writer.state is BranchState.PREPARED


READ_ONLY_VOTE = """
import sys, xalog
client = xalog.Client(sys.argv[1], request_timeout=60)
branch = client.start_branch(xalog.Xid(7, bytes.fromhex(sys.argv[2])))
assert branch.get(b"claim") is None
branch.prepare(allow_read_only=True)
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/early-vote-permits-write-skew.md")
def test_early_read_only_votes_in_another_process_permit_no_write_skew(start_node, connect):
    """Each transaction writes its claim only if the other's is absent."""
    nodes, xids = [start_node(), start_node()], [create_unique_xid(), create_unique_xid()]
    clients = [connect(node.endpoint) for node in nodes]
    wait_until(lambda: all(client.get_store_id() for client in clients))
    for node, xid in zip(nodes, xids, strict=True):
        command = [sys.executable, "-c", READ_ONLY_VOTE, node.endpoint, xid.global_transaction_id.hex()]
        subprocess.run(command, check=True, timeout=120)
    for client, xid in zip(reversed(clients), xids, strict=True):
        with suppress(xalog.LockConflictError):
            with client.start_branch(xid) as branch:
                branch.put(b"claim", b"1")
            client.commit(xid)
    assert [client.get(b"claim") for client in clients] != [b"1", b"1"]
