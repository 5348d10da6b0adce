import socket
import subprocess
import sys
from dataclasses import replace
from datetime import datetime, timedelta, timezone

import grpc
import pytest
import trustme
from conftest import FaultProxy
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

import xalog
from xalog._certificate_check import _Handshake
from xalog._transport import ChannelFactory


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
    with pytest.raises(xalog.UnavailableError, match="Hostname mismatch"):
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


def test_removed_authority_is_refused_while_the_clients_own_key_is_unusable(node, connect, files):
    client = connect(node.endpoint, tls=files)
    files.key.unlink()
    trustme.CA().cert_pem.write_to_path(files.ca)
    with pytest.raises(xalog.UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
        client.get(b"a")


@pytest.mark.parametrize("separator", ["", "\n  "])
def test_every_authority_of_a_joined_ca_file_is_trusted(node, connect, files, separator):
    files.ca.write_text(trustme.CA().cert_pem.bytes().decode().strip() + separator + files.ca.read_text())
    assert connect(node.endpoint, tls=files).get(b"a") is None


@pytest.mark.parametrize(
    ("root_options", "trusted_names"),
    [
        ("-extfile authority.cnf", ["root"]),
        ("-extfile authority.cnf", ["intermediate", "root"]),
        ("-extfile authority.cnf", ["intermediate"]),
        # Without extensions, OpenSSL before 3.2 writes version 1.
        ("", ["root"]),
        ("-extfile identifier.cnf", ["root"]),
    ],
)
def test_common_name_does_not_replace_the_alternative_names(
    start_node, connect, files, tmp_path, root_options, trusted_names
):
    def issue_certificate(name, common_name, options):
        for command in (
            f"req -newkey rsa:2048 -nodes -subj /CN={common_name} -keyout {name}.key -out csr",
            f"x509 -req -in csr -out {name}.pem {options}",
        ):
            subprocess.run(["openssl", *command.split()], cwd=tmp_path, check=True)

    def join_certificates(names):
        path = tmp_path / f"{'-'.join(names)}.chain"
        path.write_text("".join((tmp_path / f"{name}.pem").read_text() for name in names))
        return path

    def read_from_node(extension):
        (tmp_path / "node.cnf").write_text(extension)
        issue_certificate(
            "node", "localhost", "-extfile node.cnf -CA intermediate.pem -CAkey intermediate.key"
        )
        chain = join_certificates(["node", "intermediate", "root"])
        node = start_node(
            "--tls-certificate", chain, "--tls-key", tmp_path / "node.key", "--tls-ca", files.ca
        )
        tls = replace(files, ca=join_certificates(trusted_names))
        return connect(node.endpoint.replace("127.0.0.1", "localhost"), tls=tls).get(b"a")

    (tmp_path / "authority.cnf").write_text("basicConstraints=critical,CA:TRUE")
    (tmp_path / "identifier.cnf").write_text("subjectKeyIdentifier=hash")
    issue_certificate("root", "root", f"-key root.key {root_options}")
    root = x509.load_pem_x509_certificate((tmp_path / "root.pem").read_bytes())
    if not root_options and root.version != x509.Version.v1:
        pytest.skip("this OpenSSL writes no certificate of version 1")
    issue_certificate("intermediate", "intermediate", "-extfile authority.cnf -CA root.pem -CAkey root.key")
    assert read_from_node("subjectAltName=DNS:localhost") is None
    for extension in ("basicConstraints=CA:FALSE", "subjectAltName=email:a@example.com"):
        with pytest.raises(
            xalog.UnavailableError,
            match=r"(?i)hostname verification|peer name|server name|CERTIFICATE_VERIFY_FAILED",
        ):
            read_from_node(extension)


@pytest.mark.parametrize(("has_link", "has_email"), [(True, False), (False, True)])
def test_link_certificate_and_utf8_email_do_not_prevent_a_connection(
    start_node, connect, files, tmp_path, has_link, has_email
):
    def run_openssl(command):
        subprocess.run(["openssl", *command.split()], cwd=tmp_path, check=True)

    root_options = "req -x509 -newkey rsa:2048 -nodes -subj /CN=root"
    for name in ("old", "new"):
        run_openssl(f"{root_options} -keyout {name}.key -out {name}.pem")
    run_openssl("req -x509 -key new.key -subj /CN=root -CA old.pem -CAkey old.key -out link.pem")
    names = ["old", "link", "new"] if has_link else ["new"]
    (tmp_path / "ca.pem").write_text("".join((tmp_path / f"{name}.pem").read_text() for name in names))

    subject = "/CN=node/emailAddress=a@example.com" if has_email else "/CN=node"
    run_openssl(f"req -newkey rsa:2048 -nodes -subj {subject} -keyout node.key -outform DER -out csr")
    # OpenSSL writes the address as IA5String. The tag 0x0c makes it a UTF8String.
    request = (tmp_path / "csr").read_bytes().replace(b"\x16\x0da@example.com", b"\x0c\x0da@example.com")
    (tmp_path / "csr").write_bytes(request)
    run_openssl(
        "req -x509 -inform DER -in csr -key node.key -CA new.pem -CAkey new.key -out node.pem"
        " -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"
    )
    node = start_node(
        "--tls-certificate", tmp_path / "node.pem", "--tls-key", tmp_path / "node.key", "--tls-ca", files.ca
    )
    assert connect(node.endpoint, tls=replace(files, ca=tmp_path / "ca.pem")).get(b"a") is None


@pytest.mark.parametrize("line_count", [1, 100])
def test_commented_authority_is_not_trusted(node, connect, files, line_count):
    def comment_lines(pem):
        return "# " + pem.replace("\n", "\n# ", line_count - 1) + "\n"

    own_pem, other_pem = files.ca.read_text(), trustme.CA().cert_pem.bytes().decode()
    files.ca.write_text(comment_lines(other_pem) + own_pem)
    assert connect(node.endpoint, tls=files).get(b"a") is None
    files.ca.write_text(other_pem + comment_lines(own_pem))
    with pytest.raises(xalog.UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
        connect(node.endpoint, tls=files).get(b"a")


def test_ca_file_with_an_unreadable_certificate_is_refused(node, files):
    pem = files.ca.read_text()
    lines = pem.splitlines(keepends=True)
    for damaged_pem in (
        "".join(lines[:3]),
        "".join(lines[1:]),
        "".join(lines[:2] + lines[3:]),
        pem.replace("CERTIFICATE", "TRUSTED CERTIFICATE"),
    ):
        for text in (pem + damaged_pem, damaged_pem + pem):
            files.ca.write_text(text)
            with pytest.raises(ValueError, match=r"tls\.ca "):
                xalog.Client(node.endpoint, tls=files)


def test_connection_is_refused_unless_it_has_the_certificate_that_was_checked(
    node, start_node, connect, files, authority, tmp_path, cleanup, monkeypatch
):
    other_files = write_tls_files(tmp_path / "other", authority)
    other_node = start_node(
        "--tls-certificate", other_files.certificate, "--tls-key", other_files.key, "--tls-ca", other_files.ca
    )
    proxy = FaultProxy(node)
    cleanup.callback(proxy.close)
    assert connect(proxy.endpoint, tls=files).get(b"a") is None
    open_channel = grpc.secure_channel

    def open_channel_to_other_node(*arguments):
        proxy.node_address = ("127.0.0.1", int(other_node.endpoint.split(":")[1]))
        return open_channel(*arguments)

    monkeypatch.setattr(grpc, "secure_channel", open_channel_to_other_node)
    with pytest.raises(xalog.UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
        connect(proxy.endpoint, tls=files).get(b"a")


def test_search_and_feed_use_tls_beside_a_member_that_never_answers(node, connect, files, cleanup):
    store_id = connect(node.endpoint, tls=files).get_store_id()
    listener = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
    client = connect(f"127.0.0.1:{listener.getsockname()[1]}+{node.endpoint}", tls=files, store_id=store_id)
    with client.subscribe() as feed:
        with client.begin_transaction() as transaction:
            transaction.put(b"a", b"1")
        assert next(iter(feed)).changes[0].key == b"a"


def test_second_ip_address_is_used_if_the_first_never_answers(node, connect, files, cleanup, monkeypatch):
    listener = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
    ports = [listener.getsockname()[1], int(node.endpoint.split(":")[1])]
    entries = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", port)) for port in ports]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_arguments, **_options: entries)
    assert connect(node.endpoint, tls=files).get(b"a") is None


def test_wildcard_matches_a_host_name_with_an_underscore(
    start_node, connect, authority, files, tmp_path, monkeypatch
):
    def read_from_node(*names, **subject):
        certificate = authority.issue_cert(*names, **subject)
        certificate.cert_chain_pems[0].write_to_path(tmp_path / "chain.pem")
        certificate.private_key_pem.write_to_path(tmp_path / "node.key")
        node = start_node(
            "--tls-certificate",
            tmp_path / "chain.pem",
            "--tls-key",
            tmp_path / "node.key",
            "--tls-ca",
            files.ca,
        )
        return connect(node.endpoint.replace("127.0.0.1", "node_1.fleet.test"), tls=files).get(b"a")

    look_up_host = socket.getaddrinfo
    monkeypatch.setattr(
        socket, "getaddrinfo", lambda _, *rest, **options: look_up_host("127.0.0.1", *rest, **options)
    )
    assert read_from_node("*.fleet.test") is None
    for names in (["*.other.test"], ["a@example.com"]):
        with pytest.raises(xalog.UnavailableError, match=r"(?i)hostname|peer name|subjectAltName"):
            read_from_node(*names, common_name="node_1.fleet.test")


def start_cross_signed_node(start_node, authority, tmp_path, start_day):
    node_files = write_tls_files(tmp_path / "node", authority)
    root, now = x509.load_pem_x509_certificate(authority.cert_pem.bytes()), datetime.now(timezone.utc)
    other_root = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "other root")])
    builder = x509.CertificateBuilder(
        other_root,
        root.subject,
        root.public_key(),
        1,
        now + timedelta(start_day),
        now + timedelta(start_day + 1),
    )
    builder = builder.add_extension(x509.BasicConstraints(ca=True, path_length=None), critical=True)
    cross_certificate = builder.sign(ec.generate_private_key(ec.SECP256R1()), hashes.SHA256())
    with node_files.certificate.open("ab") as chain:
        chain.write(cross_certificate.public_bytes(serialization.Encoding.PEM))
    node = start_node(
        "--tls-certificate", node_files.certificate, "--tls-key", node_files.key, "--tls-ca", node_files.ca
    )
    return node, cross_certificate


@pytest.mark.parametrize(
    "start_day",
    [
        -2,
        pytest.param(
            1,
            marks=pytest.mark.xfail(
                strict=True,
                raises=xalog.UnavailableError,
                reason="journal/bugs/python-refuses-future-extra-certificate.md",
            ),
        ),
    ],
)
def test_invalid_certificate_that_the_path_does_not_need_prevents_no_connection(
    start_day, start_node, connect, authority, files, tmp_path
):
    node, _ = start_cross_signed_node(start_node, authority, tmp_path, start_day)
    assert connect(node.endpoint, tls=files).get(b"a") is None


@pytest.mark.parametrize(
    "start_day",
    [
        1,
        pytest.param(
            -2,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="journal/bugs/fast-clock-omits-needed-intermediate.md",
            ),
        ),
    ],
)
def test_node_sends_an_authority_that_is_invalid_by_its_clock(
    start_day, start_node, authority, files, tmp_path
):
    # The node's clock may be wrong, and its own CA file does not show which authorities its clients need.
    node, cross_certificate = start_cross_signed_node(start_node, authority, tmp_path, start_day)
    options = ["-showcerts", "-connect", node.endpoint, "-cert", files.certificate, "-key", files.key]
    output = subprocess.run(["openssl", "s_client", *options], input=b"", capture_output=True, check=False)
    assert cross_certificate.public_bytes(serialization.Encoding.PEM) in output.stdout


@pytest.mark.parametrize(
    "function_name", ["_read_identity", "_read_authorities", "__init__", "exchange_bytes"]
)
def test_timeout_error_of_a_signal_handler_is_no_failure_of_a_connection(node, files, function_name):
    def trace_call(frame, event, argument):
        is_handshake = isinstance(frame.f_locals.get("self"), _Handshake)
        if frame.f_code.co_name == function_name and (is_handshake or function_name != "__init__"):
            raise TimeoutError

    channels = ChannelFactory(files)
    sys.settrace(trace_call)
    try:
        with pytest.raises(TimeoutError):
            channels.open_channel(node.endpoint, 60)
    finally:
        sys.settrace(None)
