import socket
import threading

import pytest
from conftest import wait_until
from test_failover import members, wait_for_leader  # noqa: F401

import xalog


class NameServer:
    """Answers for the names that end in .test, while is_answering is set."""

    def __init__(self, monkeypatch):
        self.ip_address = "127.0.0.1"
        self.is_answering = threading.Event()
        self.look_up_in_system = socket.getaddrinfo
        monkeypatch.setattr(socket, "getaddrinfo", self.look_up_host)

    def look_up_host(self, host, *arguments, **options):
        if host.endswith(".test"):
            self.is_answering.wait()
            if not (host := self.ip_address):
                raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")
        return self.look_up_in_system(host, *arguments, **options)


@pytest.fixture
def name_server(monkeypatch, cleanup):
    server = NameServer(monkeypatch)
    cleanup.callback(server.is_answering.set)
    return server


def test_a_first_lookup_may_outlast_the_search_timeout(members, connect, name_server):  # noqa: F811
    wait_for_leader(members)
    threading.Timer(4, name_server.is_answering.set).start()
    assert connect("+".join(members).replace("127.0.0.1", "member_1.test")).get(b"a") is None


def test_a_reconnection_does_not_wait_for_a_silent_name_server(node, connect, name_server):
    name_server.is_answering.set()
    client = connect(node.endpoint.replace("127.0.0.1", "node.test"))
    client.get_store_id()
    name_server.is_answering.clear()
    node.restart(client)
    assert client.get(b"a") is None


def test_a_client_follows_a_name_to_its_new_address(node, connect, name_server):
    name_server.is_answering.set()
    client = connect(node.endpoint.replace("127.0.0.1", "node.test"))
    for name_server.ip_address, expected_cause in ((None, "node.test.*not known"), ("127.0.0.2", "refused")):
        with pytest.raises(xalog.UnavailableError, match=expected_cause):
            client.get(b"a")
    name_server.ip_address = "127.0.0.1"
    wait_until(client.get_store_id)


def test_http_proxy_is_ignored(node, connect, proxy, monkeypatch):
    proxy.refuses_connections = True
    for name in ("no_proxy", "no_grpc_proxy", "https_proxy", "grpc_proxy"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("http_proxy", f"http://{proxy.endpoint}")
    assert connect(node.endpoint).get(b"a") is None
