"""Creates authorities and certificates with the commands of docs/deployment.md."""

import subprocess

from harness import Node, wait_until


def run_openssl(*arguments):
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "365", *map(str, arguments)],
        check=True,
        capture_output=True,
    )


def create_authority(fixture, name):
    """Returns the paths of the certificate and the key."""
    paths = fixture.create_path(f"{name}.pem"), fixture.create_path(f"{name}.key")
    run_openssl("-subj", f"/CN={name}", "-out", paths[0], "-keyout", paths[1])
    return paths


def create_identity(fixture, authority, subject):
    paths = fixture.create_path("certificate.pem"), fixture.create_path("key.pem")
    run_openssl(
        "-subj",
        subject,
        "-CA",
        authority[0],
        "-CAkey",
        authority[1],
        "-addext",
        "basicConstraints=CA:FALSE",
        "-addext",
        "subjectAltName=DNS:localhost,IP:127.0.0.1",
        "-out",
        paths[0],
        "-keyout",
        paths[1],
    )
    return paths


def list_tls_flags(identity, ca_path):
    return ["--tls-certificate", identity[0], "--tls-key", identity[1], "--tls-ca", ca_path]


def start_tls_node(fixture, identity, ca_path, binary=None):
    flags = list_tls_flags(identity, ca_path)
    node = Node(fixture, flags, binary=binary).initialize_store().start_node()
    wait_until(
        lambda: fixture.run_command("status", "--endpoint", node.address, *flags).returncode == 0, 60, "the node"
    )
    return node
