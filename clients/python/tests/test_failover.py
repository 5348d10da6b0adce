import signal
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import BINARY, ENVIRONMENT, FaultProxy, run_xalog, wait_until

import xalog
from xalog._errors import create_unavailable
from xalog._stream import Stream
from xalog.v1 import xalog_pb2 as proto

WORKER_COUNT = 4
# Longer than any wait of the test, so that only the failure detector can leave a paused leader.
LONG_TIMEOUT = 120


def reserve_address(cleanup):
    """A bound socket that does not listen reserves its port."""
    reservation = cleanup.enter_context(socket.socket())
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return f"127.0.0.1:{reservation.getsockname()[1]}"


def start_member(start_node, address, addresses, *, creates_store=False):
    peers = [f"--peer={peer}" for peer in addresses if peer != address]
    return start_node(*peers, endpoint=address, creates_store=creates_store)


@pytest.fixture
def members(start_node, cleanup):
    """The three members of one store, by address."""
    addresses = [reserve_address(cleanup) for _ in range(3)]
    return {
        address: start_member(start_node, address, addresses, creates_store=address == addresses[0])
        for address in addresses
    }


def wait_for_leader(members):
    """Also waits until both followers count."""
    rows = []

    def is_redundant():
        command = [BINARY, "mirrors", "--endpoint", "+".join(members)]
        output = subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True).stdout
        rows[:] = map(str.split, output.splitlines())
        return "leading" in output and output.count("counting") == 2

    wait_until(is_redundant)
    return next(members[row[0]] for row in rows if "leading" in row)


@pytest.mark.parametrize("lists_all_members", [True, False])
def test_each_transaction_commits_once_across_failovers(members, connect, lists_all_members):
    followers = members.keys() - {wait_for_leader(members).endpoint}
    client = connect(
        "+".join(members) if lists_all_members else followers.pop(), request_timeout=LONG_TIMEOUT
    )
    commit_counts = [0] * WORKER_COUNT
    stop_event = threading.Event()

    def increment_counter():
        with client.begin_transaction() as transaction:
            transaction.increment(b"n", 1)

    def run_worker(index):
        while not stop_event.is_set():
            xalog.run_with_retries(increment_counter, timeout=LONG_TIMEOUT)
            commit_counts[index] += 1

    def wait_for_commits():
        initial_counts = commit_counts.copy()
        wait_until(lambda: all(new > old + 1 for old, new in zip(initial_counts, commit_counts, strict=True)))

    with ThreadPoolExecutor(WORKER_COUNT) as executor:
        results = executor.map(run_worker, range(WORKER_COUNT))
        try:
            wait_for_commits()
            run_xalog("transfer-leadership", "--endpoint", "+".join(members))
            wait_for_commits()
            leader = wait_for_leader(members)
            leader.kill()
            wait_for_commits()
            leader.start()
            wait_for_leader(members).process.send_signal(signal.SIGSTOP)
            wait_for_commits()
        finally:
            stop_event.set()
            list(results)
    assert client.get(b"n") == sum(commit_counts).to_bytes(8, "big")


def test_read_that_a_leader_never_answers_is_repeated_on_its_successor(members, connect):
    leader = wait_for_leader(members)
    client = connect("+".join(members), request_timeout=LONG_TIMEOUT)
    with client.begin_transaction() as transaction:
        transaction.put(b"key", b"value")
    leader.process.send_signal(signal.SIGSTOP)
    assert client.get(b"key") == b"value"


def test_idle_client_learns_the_replacements_of_both_followers(members, connect, start_node, cleanup):
    leader = wait_for_leader(members)
    client = connect("+".join(members))
    store_id = client.get_store_id()
    for old_address in members.keys() - {leader.endpoint}:
        members.pop(old_address).kill()
        new_address = reserve_address(cleanup)
        members[new_address] = start_member(start_node, new_address, members)
        run_xalog("replace-member", old_address, new_address, "--endpoint", leader.endpoint)
        wait_for_leader(members)
    wait_until(lambda: set(client._channel._connection.members.reported_addresses) == members.keys())
    leader.kill()
    wait_until(lambda: client.get_store_id() == store_id)


@pytest.mark.parametrize("failure_signal", [signal.SIGKILL, signal.SIGSTOP])
def test_idle_client_of_a_single_node_fails_over_to_added_voters(
    start_node, connect, cleanup, failure_signal
):
    first_address = reserve_address(cleanup)
    first_node = start_node("--leader-priority=1", endpoint=first_address, creates_store=True)
    members = {first_address: first_node}
    client = connect(first_address, request_timeout=LONG_TIMEOUT)
    store_id = client.get_store_id()
    for _ in range(2):
        address = reserve_address(cleanup)
        members[address] = start_member(start_node, address, members)
        run_xalog("add-member", address, "--endpoint", first_address)
    assert wait_for_leader(members) is first_node
    first_node.process.send_signal(failure_signal)
    wait_until(lambda: client._channel._connection.get_open_stream() is None)
    wait_until(lambda: client.get_store_id() == store_id)


def test_client_remembers_the_new_address_of_a_single_node_across_its_restart(start_node, connect, cleanup):
    old_address, new_address = reserve_address(cleanup), reserve_address(cleanup)
    old_node = start_node(endpoint=old_address, creates_store=True)
    client = connect(old_address)
    store_id = client.get_store_id()
    new_node = start_member(start_node, new_address, [old_address])
    run_xalog("replace-member", old_address, new_address, "--endpoint", old_address)
    old_node.kill()
    wait_until(lambda: client.get_store_id() == store_id)
    new_node.kill()
    new_node.serve_arguments = ()
    new_node.start()
    wait_until(lambda: client.get(b"key") is None)


def test_idle_client_follows_two_moves_of_a_single_node(start_node, connect, cleanup, monkeypatch):
    # Only the node's own update can then name the second address.
    monkeypatch.setattr("xalog._connection._REFRESH_CHECK_COUNT", 10**9)
    node = start_node(endpoint=reserve_address(cleanup), creates_store=True)
    client = connect(node.endpoint)
    store_id = client.get_store_id()
    for _ in range(2):
        old_node, node = node, start_member(start_node, reserve_address(cleanup), [node.endpoint])
        run_xalog("replace-member", old_node.endpoint, node.endpoint, "--endpoint", old_node.endpoint)
        old_node.kill()
        wait_until(lambda: client.get_store_id() == store_id)


def test_client_without_a_request_reconnects_and_learns_each_move(start_node, connect, cleanup):
    node = start_node(endpoint=reserve_address(cleanup), creates_store=True)
    client = connect(node.endpoint)
    store_id, connection = client.get_store_id(), client._channel._connection
    for _ in range(2):
        old_node, node = node, start_member(start_node, reserve_address(cleanup), [node.endpoint])
        run_xalog("replace-member", old_node.endpoint, node.endpoint, "--endpoint", old_node.endpoint)
        wait_until(lambda address=node.endpoint: address in connection.members.list_addresses(store_id))
        old_node.kill()
    wait_until(lambda: client.get_store_id() == store_id)


def test_client_forgets_the_members_that_a_single_node_has_removed(start_node, connect, cleanup):
    node = start_node(endpoint=reserve_address(cleanup), creates_store=True)
    client = connect(node.endpoint)
    client.get_store_id()
    members = client._channel._connection.members
    other_node = start_member(start_node, reserve_address(cleanup), [node.endpoint])
    run_xalog("add-member", other_node.endpoint, "--endpoint", node.endpoint)
    wait_until(members.is_group)
    run_xalog("remove-member", other_node.endpoint, "--endpoint", node.endpoint)
    wait_until(lambda: members.list_addresses(b"") == [node.endpoint])


def test_leader_is_found_over_connections_that_open_more_slowly_than_a_probe_times_out(
    node, client, connect, cleanup
):
    store_id = client.get_store_id()
    proxies = [FaultProxy(node), FaultProxy(node)]
    for proxy in proxies:
        cleanup.callback(proxy.close)
        proxy.handshake_delay = 1.2
    distant_client = connect("+".join(proxy.endpoint for proxy in proxies))
    wait_until(lambda: distant_client.get_store_id() == store_id)


@pytest.fixture
def foreign_follower(start_node, cleanup):
    """The address of a follower of another group, whose epoch is higher than that of members."""
    addresses = [reserve_address(cleanup) for _ in range(3)]
    group = {
        address: start_member(start_node, address, addresses, creates_store=address == addresses[0])
        for address in addresses
    }
    for _ in range(3):
        wait_for_leader(group)
        run_xalog("transfer-leadership", "--endpoint", "+".join(group))
    return (group.keys() - {wait_for_leader(group).endpoint}).pop()


def test_reused_address_does_not_stop_a_pinned_client(members, foreign_follower, connect):
    leader = wait_for_leader(members)
    store_id = connect(leader.endpoint).get_store_id()
    followers = members.keys() - {leader.endpoint}
    client = connect("+".join([*followers, foreign_follower]), store_id=store_id)
    leader.kill()
    wait_until(lambda: client.get_store_id() == store_id)


def test_reused_address_is_not_pinned_while_the_members_are_down(foreign_follower, connect, cleanup):
    client = connect("+".join([reserve_address(cleanup), reserve_address(cleanup), foreign_follower]))
    with pytest.raises(xalog.UnavailableError, match="no member leads"):
        client.get_store_id()


def test_reused_address_is_outvoted_by_the_members(members, foreign_follower, connect):
    leader = wait_for_leader(members)
    client = connect("+".join([*(members.keys() - {leader.endpoint}), foreign_follower]))
    assert client.get_store_id() == connect(leader.endpoint).get_store_id()
    with pytest.raises(xalog.XalogError, match="different stores"):
        connect("+".join([*members, foreign_follower])).get_store_id()


def test_hint_of_an_earlier_search_does_not_end_the_search(node, connect, cleanup):
    """node has taken the address of a former leader, and the members are down."""
    store_id = bytes(range(16))
    endpoint = "+".join([reserve_address(cleanup), reserve_address(cleanup), node.endpoint])
    client = connect(endpoint, store_id=store_id.hex())
    hint = proto.Error(code=proto.ERROR_CODE_NOT_LEADER, leader_address=node.endpoint, store_id=store_id)
    client._channel._connection.members.record_leader_hint(hint)
    with pytest.raises(xalog.UnavailableError, match="no member leads"):
        client.get_store_id()


def test_request_does_not_wait_for_a_silent_background_attempt(node, connect, monkeypatch):
    monkeypatch.setattr("xalog._connection._RECONNECT_TIMEOUT", 600.0)
    client = connect(node.endpoint, request_timeout=2, lock_timeout=0)
    wait_until(client.get_store_id)
    connection, run_request = client._channel._connection, Stream.run_request
    is_waiting = threading.Event()

    def ignore_first_handshake(stream, request, timeout):
        if not is_waiting.is_set():
            is_waiting.set()
            stream.wait_until_closed(timeout)
        return run_request(stream, request, timeout)

    monkeypatch.setattr(Stream, "run_request", ignore_first_handshake)
    connection.accepted.stream.close(create_unavailable("the connection was lost"))
    assert is_waiting.wait(60)
    assert client.get(b"key") is None
