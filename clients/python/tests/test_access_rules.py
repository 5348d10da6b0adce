from contextlib import suppress

import pytest
import trustme
from conftest import wait_until
from test_tls import write_tls_files

import xalog

RULES = """
[[application]]
name = "billing"
subjects = [{ O = "trustme" }]
read = ["ports/"]
write = ["billing/"]
"""


@pytest.fixture
def rules_path(tmp_path):
    path = tmp_path / "rules.toml"
    path.write_text(RULES)
    return path


@pytest.fixture
def client(start_node, connect, rules_path, tmp_path):
    files = write_tls_files(tmp_path / "tls", trustme.CA(), organization_name="trustme")
    tls_arguments = ("--tls-certificate", files.certificate, "--tls-key", files.key, "--tls-ca", files.ca)
    return connect(start_node("--access-rules", rules_path, *tls_arguments).endpoint, tls=files)


def test_refused_write_is_not_retried_and_commits_nothing(client):
    attempt_count = 0

    def book():
        nonlocal attempt_count
        attempt_count += 1
        with client.begin_transaction() as transaction:
            transaction.put(b"billing/1", b"a")
            transaction.get(b"ports/1")
            transaction.put(b"ports/1", b"b")

    with pytest.raises(xalog.PermissionDeniedError, match='may not write the key "ports/1"'):
        xalog.run_with_retries(book)
    assert attempt_count == 1
    assert client.get(b"billing/1") is None


def test_reads_snapshots_and_feeds_need_their_keys(client):
    with client.create_snapshot() as snapshot:
        for reader in (client, snapshot):
            assert reader.get(b"ports/1") is None
            with pytest.raises(xalog.PermissionDeniedError):
                reader.get(b"inventory/1")
    with pytest.raises(xalog.PermissionDeniedError, match="may not read all keys"):
        client.subscribe()


def test_revocation_ends_a_feed_and_leaves_the_decision_of_a_vote(client, rules_path, xid):
    branch = client.start_branch(xid)
    branch.put(b"billing/1", b"a")
    branch.prepare()
    with client.subscribe(key_prefix=b"billing/") as feed:
        rules_path.write_text("application = []")
        with pytest.raises(xalog.PermissionDeniedError):
            next(feed)
    with pytest.raises(xalog.PermissionDeniedError):
        client.recover()
    client.commit(xid)
    rules_path.write_text(RULES)

    def is_committed():
        with suppress(xalog.PermissionDeniedError):
            return client.get(b"billing/1") == b"a"

    wait_until(is_committed)
