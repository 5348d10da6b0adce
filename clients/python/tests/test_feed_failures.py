import pytest

import xalog
from xalog._feed_failures import FeedFailures
from xalog.v1 import xalog_pb2 as proto

UNAVAILABLE = proto.Error(code=proto.ERROR_CODE_UNAVAILABLE, retryable=True)


def create_expired_error(own_address, has_members=True):
    members = proto.GroupAddresses(
        own_address=own_address, voter_addresses=["voter"], learner_addresses=["learner"]
    )
    return proto.Error(code=proto.ERROR_CODE_HISTORY_EXPIRED, members=members if has_members else None)


@pytest.mark.parametrize("has_members", [True, False])
def test_expiry_needs_the_refusal_of_an_address_that_may_be_a_learners(has_members):
    failures = FeedFailures(["voter", "alias"])
    failures.record_failure("voter", create_expired_error("voter", has_members))
    assert failures.find_final_refusal(["voter"]) is None
    failures.record_failure("alias", UNAVAILABLE)
    assert failures.find_final_refusal(["voter"]) is None
    failures.record_failure("alias", create_expired_error("learner", has_members))
    assert isinstance(failures.find_final_refusal(["voter"]), xalog.HistoryUnavailableError)


def test_learners_refusal_replaces_that_of_an_unreachable_address():
    failures = FeedFailures(["voter", "former"])
    failures.record_failure("voter", create_expired_error("voter"))
    assert failures.list_learners_to_query() == []
    failures.record_failure("former", UNAVAILABLE)
    assert failures.list_learners_to_query() == ["learner"]
    failures.record_failure("learner", create_expired_error("learner"))
    assert isinstance(failures.find_final_refusal(["voter"]), xalog.HistoryUnavailableError)


def test_not_leader_at_the_timeout_is_unavailable():
    failures = FeedFailures(["voter"])
    failures.record_failure("voter", proto.Error(code=proto.ERROR_CODE_NOT_LEADER, retryable=True))
    assert isinstance(failures.create_timeout_error(), xalog.UnavailableError)
