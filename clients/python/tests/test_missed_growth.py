import pytest
from conftest import run_xalog, wait_until
from test_failover import reserve_address, start_member

import xalog


@pytest.mark.xfail(
    strict=True, raises=xalog.UnavailableError, reason="journal/bugs/membership-changes-have-gaps.md"
)
def test_client_without_a_stream_during_the_growth_of_a_single_node_fails_over(
    start_node, connect, cleanup, monkeypatch
):
    # The whole growth must lie between two background reconnections.
    monkeypatch.setattr("xalog._connection._MIN_RECONNECT_INTERVAL", 3600)
    first_node = start_node(endpoint=reserve_address(cleanup), creates_store=True)
    client = connect(first_node.endpoint, request_timeout=2)
    wait_until(client.get_store_id)
    first_node.kill()
    wait_until(lambda: client._channel._connection.get_open_stream() is None)
    first_node.start()
    addresses = [first_node.endpoint]
    for _ in range(2):
        address = reserve_address(cleanup)
        start_member(start_node, address, addresses)
        run_xalog("add-member", address, "--endpoint", first_node.endpoint)
        addresses.append(address)
    first_node.process.kill()
    first_node.process.wait()
    other_client = connect(addresses[1])
    wait_until(lambda: other_client.get(b"key") is None)
    assert client.get(b"key") is None
