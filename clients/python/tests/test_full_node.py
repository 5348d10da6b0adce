"""A mock of a node that refuses the rollback of an unknown XID unless it has a condition."""

import pytest

import xalog
from xalog.v1 import xalog_pb2 as proto


@pytest.fixture
def refused_requests(client, monkeypatch):
    connection, requests = client._channel._connection, []
    run_request = connection.run_request

    def refuse_rollback(request, timeout):
        if not request.HasField("rollback") or request.rollback.condition:
            return run_request(request, timeout)
        requests.append(request)
        return proto.MultiplexResponse(error=proto.Error(code=proto.ERROR_CODE_STORAGE_FULL, retryable=True))

    monkeypatch.setattr(connection, "run_request", refuse_rollback)
    return requests


def test_refused_rollback_is_not_resent(client, xid, refused_requests):
    with pytest.raises(xalog.UndeliveredDecisionError, match="STORAGE_FULL"):
        client.rollback(xid)
    assert len(refused_requests) == 1


def test_outcome_of_an_unknown_xid_is_resolved(client, xid, refused_requests):
    assert client.resolve_outcome(xid) is False
