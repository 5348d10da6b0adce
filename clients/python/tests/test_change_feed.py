import os
import shutil
import signal
import threading
import time

import pytest
from conftest import run_xalog, wait_until
from test_failover import members, reserve_address, wait_for_leader  # noqa: F401

import xalog
from xalog import RowChange
from xalog._errors import ConnectError
from xalog.v1 import feed_pb2, xalog_pb2


def increment_counter(client):
    with client.begin_transaction() as transaction:
        transaction.increment(b"n", 1)


def test_a_feed_continues_a_snapshot_across_failovers(members, connect):  # noqa: F811
    wait_for_leader(members)
    client = connect("+".join(members))
    increment_counter(client)
    with client.create_snapshot() as snapshot:
        total, position = int.from_bytes(snapshot.get(b"n"), "big"), snapshot.position
    with client.subscribe(position) as feed:
        for stop_signal in (signal.SIGKILL, signal.SIGSTOP):
            leader = wait_for_leader(members)
            increment_counter(connect(leader.endpoint))
            commits = [next(feed), *feed.read_commits(), *feed.read_commits()]
            leader.process.send_signal(stop_signal)
            survivors = connect("+".join(members.keys() - {leader.endpoint}))
            xalog.run_with_retries(lambda client=survivors: increment_counter(client), timeout=60)
            for commit in [*commits, next(feed)]:
                total += 1
                assert commit.changes == [RowChange(b"n", total.to_bytes(8, "big"))]
            leader.kill()
            leader.start()
    assert total == 5


def test_a_feed_starts_at_the_present_and_has_only_commits_under_its_prefix(client, xid):
    increment_counter(client)
    with client.subscribe(key_prefix=b"n") as feed:
        branch = client.start_branch(xid)
        branch.put(b"n/empty", b"")
        branch.delete(b"n/deleted")
        branch.put(b"other", b"value")
        branch.prepare()
        increment_counter(client)
        client.commit(xid)
        assert next(feed).changes == [RowChange(b"n", (2).to_bytes(8, "big"))]
        with client.subscribe(feed.position, key_prefix=b"n") as resumed_feed:
            for commit in (next(feed), next(resumed_feed)):
                assert commit.xid == xid
                assert {change.key: change.value for change in commit.changes} == {
                    b"n/empty": b"",
                    b"n/deleted": None,
                }
        threading.Timer(0.1, feed.close).start()
        assert list(feed) == []


def test_a_position_of_another_store_is_refused(client, start_node, connect):
    increment_counter(client)
    with client.create_snapshot() as snapshot, pytest.raises(xalog.HistoryUnavailableError, match="DIVERGED"):
        connect(start_node().endpoint).subscribe(snapshot.position)
    with pytest.raises(xalog.XalogError, match="INVALID_ARGUMENT"):
        client.subscribe("yesterday")


def test_a_feed_omits_the_branch_in_doubt_that_its_fleet_snapshot_shows(start_node, connect, xid):
    other, client = clients = [connect(start_node().endpoint) for _ in range(2)]
    for store in clients:
        branch = store.start_branch(xid)
        branch.increment(b"n", 10)
        branch.prepare()
    other.commit(xid)
    with xalog.FleetSnapshot(clients) as snapshot:
        assert snapshot[client].get(b"n") == (10).to_bytes(8, "big")
        position = snapshot[client].position
    increment_counter(client)
    client.commit(xid)
    increment_counter(client)
    for expected_total in (11, 12):
        with client.subscribe(position) as feed:
            assert next(feed).changes == [RowChange(b"n", expected_total.to_bytes(8, "big"))]
            position = feed.position


def put_row(client, key, value=b""):
    def run_transaction():
        with client.begin_transaction() as transaction:
            transaction.put(key, value)

    xalog.run_with_retries(run_transaction, timeout=60)


def test_feed_reads_the_store_of_most_addresses(members, node, client, connect):  # noqa: F811
    wait_for_leader(members)
    with connect("+".join([node.endpoint, *list(members)[1:]])).subscribe() as feed:
        put_row(client, b"foreign")
        put_row(connect("+".join(members)), b"own")
        assert next(feed).changes == [RowChange(b"own", b"")]


def test_feed_of_one_address_refuses_the_next_store_at_that_address(node, client, connect):
    with client.subscribe() as feed:
        node.kill()
        shutil.rmtree(node.directory)
        run_xalog("init", "--data-directory", node.directory)
        node.start()
        put_row(connect(node.endpoint), b"foreign")
        with pytest.raises(xalog.XalogError, match="STALE_STORE"):
            next(feed)


def test_position_expires_only_once_every_voter_lacks_it(start_node, cleanup, connect):
    addresses = [reserve_address(cleanup) for _ in range(3)]
    nodes = {
        address: start_node(
            "--history-size=0",
            "--segment-size=64KiB",
            *(f"--peer={peer}" for peer in addresses if peer != address),
            endpoint=address,
            creates_store=address == addresses[0],
        )
        for address in addresses
    }
    wait_for_leader(nodes)
    endpoint = "+".join(addresses)
    client = connect(endpoint)
    with client.subscribe() as feed:
        position = feed.position

    def is_expired_after_cleaning():
        for _ in range(10):
            put_row(client, b"large", bytes(32 << 10))
        run_xalog("clean", "--endpoint", endpoint)
        try:
            client.subscribe(position).close()
        except xalog.HistoryUnavailableError:
            return True
        return False

    wait_until(is_expired_after_cleaning)
    follower = nodes[min(nodes.keys() - {wait_for_leader(nodes).endpoint})]
    follower.kill()
    with pytest.raises(xalog.UnavailableError):
        connect(endpoint, request_timeout=2).subscribe(position)
    follower.start()
    with pytest.raises(xalog.HistoryUnavailableError, match="HISTORY_EXPIRED"):
        client.subscribe(position)


def test_feed_starts_while_one_of_its_two_learners_is_down(node, client, start_node, cleanup, connect):
    learners = [
        start_node(f"--peer={node.endpoint}", endpoint=reserve_address(cleanup), creates_store=False)
        for _ in range(2)
    ]
    for learner in learners:
        run_xalog("add-member", "--learner", learner.endpoint, "--endpoint", node.endpoint)
    learners[1].kill()
    with connect("+".join(learner.endpoint for learner in learners)).subscribe() as feed:
        put_row(client, b"first")
        assert next(feed).changes == [RowChange(b"first", b"")]


def test_commit_whose_transfer_outlasts_the_timeouts_arrives_whole(client, proxy, connect):
    value, commits = os.urandom(5 << 20), []
    with client.subscribe() as feed:
        position = feed.position
    put_row(client, b"large", value)
    proxy.seconds_per_byte = 1e-6
    consumer = connect(proxy.endpoint, request_timeout=1)

    def has_read_commit():
        try:
            with consumer.subscribe(position) as feed:
                commits.append(next(feed))
        except xalog.UnavailableError:
            return False
        return True

    wait_until(has_read_commit)
    assert commits[0].changes == [RowChange(b"large", value)]


def test_fragments_restart_the_request_timeout(client, proxy, connect):
    value = os.urandom(5 << 20)
    with client.subscribe() as feed:
        position = feed.position
    put_row(client, b"large", value)
    proxy.limit_end_time = time.monotonic() + 15
    with connect(proxy.endpoint, request_timeout=10).subscribe(position) as feed:
        assert next(feed).changes == [RowChange(b"large", value)]
    assert time.monotonic() >= proxy.limit_end_time


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bugs/cutting-link-blocks-feed.md"
)
def test_link_that_never_delivers_a_whole_commit_fails_the_read(client, proxy, connect):
    with client.subscribe() as feed:
        position = feed.position
    put_row(client, b"large", os.urandom(5 << 20))
    proxy.limit_end_time = time.monotonic() + 50
    feed = connect(proxy.endpoint, request_timeout=10).subscribe(position)
    with feed, pytest.raises(xalog.UnavailableError):
        next(feed)


def test_empty_response_does_not_hide_that_every_member_refuses(members, connect, monkeypatch):  # noqa: F811
    wait_for_leader(members)
    feed, answered_subscriptions = connect("+".join(members)).subscribe(), set()

    def respond_once_and_refuse(subscription, timeout):
        if subscription in answered_subscriptions:
            raise ConnectError(xalog_pb2.Error(code=xalog_pb2.ERROR_CODE_HISTORY_EXPIRED))
        answered_subscriptions.add(subscription)
        return feed_pb2.SubscribeResponse(position=feed.position)

    monkeypatch.setattr("xalog._subscription.Subscription.read_response", respond_once_and_refuse)
    with feed, pytest.raises(xalog.HistoryUnavailableError):
        any(feed.read_commits() for _ in range(10))


def test_read_commits_merges_the_responses_that_have_arrived(client):
    with client.subscribe() as feed, client.subscribe() as other_feed:
        # The other feed's waits separate the commits' responses.
        for _ in range(40):
            increment_counter(client)
            next(other_feed)
        batches = []
        while sum(map(len, batches)) < 40:
            batches.append(feed.read_commits())
    totals = [int.from_bytes(commit.changes[0].value, "big") for batch in batches for commit in batch]
    assert totals == list(range(1, 41))
    assert len(batches) <= 10


def test_dropped_feed_ends_its_thread(client):
    earlier_threads = set(threading.enumerate())
    feed = client.subscribe()
    (thread,) = [
        thread for thread in set(threading.enumerate()) - earlier_threads if thread.name == "xalog-feed"
    ]
    del feed
    wait_until(lambda: not thread.is_alive())


def test_catch_up_without_a_timeout_receives_no_fragment(node, connect, monkeypatch):
    # A loaded machine must not cause the timeout that enables fragments.
    monkeypatch.setattr("xalog._change_feed._RESPONSE_TIMEOUT", 60.0)
    client = connect(node.endpoint, request_timeout=120)
    with client.subscribe() as feed:
        position = feed.position
    value, messages, receive_messages = os.urandom(64 << 10), [], xalog._subscription._receive_messages
    for _ in range(32):
        put_row(client, b"document", value)

    def record_messages(start_call, *queues):
        receive_messages(lambda: (messages.append(message) or message for message in start_call()), *queues)

    monkeypatch.setattr("xalog._subscription._receive_messages", record_messages)
    with client.subscribe(position) as feed:
        assert [next(feed).changes for _ in range(32)] == [[RowChange(b"document", value)]] * 32
    assert max(map(len, messages)) > 256 << 10
    assert not any(feed_pb2.SubscribeResponse.FromString(message).commits_fragment for message in messages)


def test_fast_response_disables_fragments_again(client, proxy, connect, monkeypatch):
    with connect(proxy.endpoint, request_timeout=120).subscribe() as feed:
        proxy.discard("responses")
        put_row(client, b"key", b"value")
        next(feed)
        assert feed._request.accepts_fragments
        # Every response now counts as fast, also on a loaded machine.
        monkeypatch.setattr("xalog._change_feed._RESPONSE_TIMEOUT", 600.0)
        for value in (os.urandom(1 << 20), os.urandom(1 << 20)):
            put_row(client, b"document", value)
            assert next(feed).changes == [RowChange(b"document", value)]
            assert not feed._request.accepts_fragments


def test_short_request_timeout_enables_no_fragments_before_a_failure(node, connect, monkeypatch):
    monkeypatch.setattr("xalog._change_feed._RESPONSE_TIMEOUT", 60.0)
    with connect(node.endpoint, request_timeout=60).subscribe() as feed:
        assert not feed._request.accepts_fragments


def test_response_timeout_enables_fragments(client, proxy, connect):
    with connect(proxy.endpoint, request_timeout=120).subscribe() as feed:
        proxy.discard("responses")
        put_row(client, b"key", b"value")
        assert next(feed).changes == [RowChange(b"key", b"value")]
        assert feed._request.accepts_fragments
