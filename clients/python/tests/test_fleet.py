import re

import pytest
import tomli
from conftest import REPOSITORY, wait_until

import xalog

CASE_TEXT = (REPOSITORY / "proto/fleet-file-cases.toml").read_text(encoding="utf-8")
CASES = tomli.loads(re.sub("ID_([ABC])", lambda match: match[1].lower() * 32, CASE_TEXT))["case"]


def list_stores(fleet):
    return [
        f"{store.name} {store.store_id} {'+'.join(store.addresses)}"
        for store in fleet._table.get_stores().values()
    ]


def write_fleet(path, stores):
    tables = [
        f"[[store]]\nname = '{name}'\nid = '{store_id}'\naddresses = ['{address}']\n"
        for name, store_id, address in stores
    ]
    path.with_suffix(".new").write_text("".join(tables))
    path.with_suffix(".new").replace(path)


@pytest.fixture
def path(tmp_path):
    return tmp_path / "fleet.toml"


@pytest.mark.parametrize("case", CASES, ids=lambda case: case["name"])
def test_shared_cases(case, path):
    previous = None
    if "previous" in case:
        path.write_text(case["previous"])
        previous = xalog.Fleet(path)
        previous_stores = list_stores(previous)
    text = "\ufeff" * case.get("has_bom", False) + case["text"].replace("\n", case.get("line_ending", "\n"))
    path.write_bytes(text.encode(case.get("encoding", "utf-8")))

    def load_fleet():
        return previous.reload() or previous if previous else xalog.Fleet(path)

    if "stores" in case:
        assert list_stores(load_fleet()) == case["stores"]
        return
    with pytest.raises(xalog.FleetFileError, match=f", line {case['line']}: .*{re.escape(case['error'])}"):
        load_fleet()
    assert not previous or list_stores(previous) == previous_stores


def test_limits_and_missing_names(path, monkeypatch):
    monkeypatch.setenv("XALOG_FLEET", str(path))
    with pytest.raises(xalog.FleetFileError, match="No such file"):
        xalog.Fleet()
    stores = [(f"s{number}", f"{number:032x}", f"127.0.0.1:{number}") for number in range(1, 1026)]
    write_fleet(path, stores)
    with pytest.raises(xalog.FleetFileError, match="line 4097: the file has over 1024 stores"):
        xalog.Fleet()
    write_fleet(path, stores[:-1])
    with pytest.raises(KeyError, match=r'no store "S1"; it has s1, .* and 1014 more'):
        xalog.Fleet().get_client("S1")
    path.write_text(" " * (2**20 + 1))
    with pytest.raises(xalog.FleetFileError, match="over 1048576 bytes"):
        xalog.Fleet()


def test_running_client_follows_a_new_store_and_a_new_address(path, start_node, connect, cleanup, caplog):
    first, second = start_node(), start_node()
    first_id, second_id = (connect(node.endpoint).get_store_id() for node in (first, second))
    write_fleet(path, [("first", first_id, first.endpoint)])
    fleet = cleanup.enter_context(xalog.Fleet(path, request_timeout=60))
    client = fleet.get_client("first")
    feed = cleanup.enter_context(client.subscribe())

    path.write_text("[[store]\n")
    wait_until(lambda: fleet.list_store_names() == ["first"] and "line 1" in caplog.text)
    old_address = first.endpoint
    while first.endpoint == old_address:
        first.kill()
        first.endpoint = "127.0.0.1:0"
        first.start()
    write_fleet(path, [("second", second_id, second.endpoint), ("first", first_id, first.endpoint)])
    wait_until(client.get_store_id)
    with client.begin_transaction() as transaction:
        transaction.put(b"key", b"value")
    assert next(feed).changes[0].key == b"key"
    assert fleet.list_store_names() == ["first", "second"]
    assert fleet.get_client("second").get_store_id() == second_id


def test_another_store_at_the_address_is_refused(path, node):
    write_fleet(path, [("first", "a" * 32, node.endpoint)])
    with xalog.Fleet(path) as fleet, pytest.raises(xalog.StaleStoreError):
        fleet.get_client("first").get(b"key")
