from dataclasses import replace

import pytest
import trustme

import xalog


def write_tls_files(directory, authority, **subject):
    directory.mkdir(exist_ok=True)
    files = xalog.TlsFiles(directory / "certificate.pem", directory / "key.pem", directory / "ca.pem")
    certificate = authority.issue_cert("127.0.0.1", **subject)
    certificate.cert_chain_pems[0].write_to_path(files.certificate)
    certificate.private_key_pem.write_to_path(files.key)
    authority.cert_pem.write_to_path(files.ca)
    return files


@pytest.fixture
def authority():
    return trustme.CA()


@pytest.fixture
def node(start_node, authority, tmp_path):
    files = write_tls_files(tmp_path / "node", authority)
    return start_node("--tls-certificate", files.certificate, "--tls-key", files.key, "--tls-ca", files.ca)


@pytest.fixture
def files(authority, tmp_path):
    return write_tls_files(tmp_path / "client", authority)


def test_trusted_client_commits(node, connect, files):
    client = connect(node.endpoint, tls=files)
    with client.begin_transaction() as transaction:
        transaction.put(b"a", b"1")
    assert client.get(b"a") == b"1"


def test_both_sides_must_present_a_trusted_certificate(node, connect, files, tmp_path):
    other_files = write_tls_files(tmp_path / "other", trustme.CA())
    for tls, expected_cause in (
        (None, "does it require TLS"),
        (replace(other_files, ca=files.ca), "rejected tls.certificate"),
        (replace(files, ca=other_files.ca), "CERTIFICATE_VERIFY_FAILED"),
    ):
        with pytest.raises(xalog.UnavailableError, match=expected_cause):
            connect(node.endpoint, tls=tls).get(b"a")


def test_swapped_file_is_named(node, files):
    with pytest.raises(ValueError, match=r"tls\.key .*certificate\.pem' contains no PEM PRIVATE KEY"):
        xalog.Client(node.endpoint, tls=replace(files, key=files.certificate))


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_pem_files_may_be_saved_by_windows(node, connect, files, encoding):
    for path in (files.certificate, files.key, files.ca):
        path.write_bytes(path.read_text().replace("\n", "\r\n").encode(encoding))
    assert connect(node.endpoint, tls=files).get(b"a") is None


def test_the_certificate_must_have_the_name_in_the_endpoint(node, connect, files):
    with pytest.raises(xalog.UnavailableError, match=r"(?i)hostname verification|peer name"):
        connect(node.endpoint.replace("127.0.0.1", "localhost"), tls=files).get(b"a")


def test_a_new_connection_uses_renewed_files_and_survives_deleted_ones(node, connect, files, tmp_path):
    client = connect(node.endpoint, tls=files)
    client.get_store_id()
    new_authority = trustme.CA()
    for name in ("node", "client"):
        write_tls_files(tmp_path / name, new_authority)
    node.restart(client)
    files.key.unlink()
    node.restart(client)
    assert client.get(b"a") is None
