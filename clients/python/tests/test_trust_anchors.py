"""Trust anchors that OpenSSL refuses, and BoringSSL and rustls accept."""

import subprocess

import pytest

import xalog


@pytest.mark.parametrize(
    ("extension", "is_root", "expected_requirement"),
    [
        ("basicConstraints=CA:FALSE", True, "CA:TRUE"),
        ("subjectKeyIdentifier=hash", False, "CA:TRUE"),
        ("extendedKeyUsage=clientAuth", True, "serverAuth"),
        ("1.2.3.4=critical,ASN1:NULL", True, "unknown critical extension"),
    ],
)
def test_refusal_names_the_requirement_and_a_reissued_anchor_works(
    start_node, connect, tmp_path, extension, is_root, expected_requirement
):
    def run_openssl(command):
        subprocess.run(["openssl", *command.split()], cwd=tmp_path, check=True)

    def issue_certificate(name, issuer, extensions):
        (tmp_path / "extensions").write_text(extensions)
        signer = f"-signkey {name}.key" if issuer == name else f"-CA {issuer}.pem -CAkey {issuer}.key"
        run_openssl(f"req -new -subj /CN={name} -key {name}.key -out csr")
        run_openssl(f"x509 -req -in csr -out {name}.pem -extfile extensions {signer}")

    for name in ("root", "anchor", "node", "client"):
        run_openssl(f"genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out {name}.key")
    anchor_issuer = "anchor" if is_root else "root"
    issue_certificate("root", "root", "basicConstraints=critical,CA:TRUE")
    issue_certificate("anchor", anchor_issuer, extension)
    issue_certificate("node", "anchor", "subjectAltName=IP:127.0.0.1")
    issue_certificate("client", "root", "basicConstraints=CA:FALSE")
    certificate, key, ca = (tmp_path / name for name in ("node.pem", "node.key", "root.pem"))
    node = start_node("--tls-certificate", certificate, "--tls-key", key, "--tls-ca", ca)
    tls = xalog.TlsFiles(tmp_path / "client.pem", tmp_path / "client.key", tmp_path / "anchor.pem")
    with pytest.raises(xalog.UnavailableError, match=f"its authority in tls.ca, .*{expected_requirement}"):
        connect(node.endpoint, tls=tls).get(b"key")

    issue_certificate("anchor", anchor_issuer, "basicConstraints=critical,CA:TRUE")
    assert connect(node.endpoint, tls=tls).get(b"key") is None
