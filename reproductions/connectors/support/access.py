"""Certificates and access rules for harness.Group."""

import os
import subprocess

SUBJECTS = [
    "booking-0/OU=booking",
    "booking-1/OU=booking",
    "other/OU=other",
    "operator/OU=xalog-operator",
    "node/OU=xalog-peer",
]


def write_rules(environment, write_prefixes=("",), is_revoked=False):
    rules = '[[application]]\nname = "other"\nsubjects = [{ OU = "other" }]\nwrite = ["other/"]\n'
    if not is_revoked:
        rules += (
            '[[application]]\nname = "booking"\nsubjects = [{ OU = "booking" }]\n'
            f"write = {list(write_prefixes)!r}\n".replace("'", '"')
        )
    (environment.directory / "rules.new").write_text(rules)
    (environment.directory / "rules.new").rename(environment.directory / "rules.toml")


def enable_access_rules(environment):
    """Returns the nodes' flags. This process's commands use the operator's certificate from now on."""

    def create_certificate(subject, *options):
        name = subject.split("/")[0]
        subprocess.run(
            [
                "openssl",
                "req",
                "-x509",
                "-newkey",
                "rsa:2048",
                "-nodes",
                "-days",
                "2",
                "-subj",
                f"/CN={subject}",
                "-keyout",
                f"{name}.key",
                "-out",
                f"{name}.pem",
                *options,
            ],
            check=True,
            capture_output=True,
            cwd=environment.directory,
        )

    create_certificate("ca")
    for subject in SUBJECTS:
        create_certificate(
            subject,
            "-CA",
            "ca.pem",
            "-CAkey",
            "ca.key",
            "-addext",
            "basicConstraints=CA:FALSE",
            "-addext",
            "subjectAltName=DNS:localhost,IP:127.0.0.1",
        )
    write_rules(environment)
    for variable, name in [("CERTIFICATE", "operator.pem"), ("KEY", "operator.key"), ("CA", "ca.pem")]:
        os.environ[f"XALOG_TLS_{variable}"] = str(environment.directory / name)
    return [
        "--tls-certificate",
        "node.pem",
        "--tls-key",
        "node.key",
        "--tls-ca",
        "ca.pem",
        "--access-rules",
        "rules.toml",
    ]


def list_tls_properties(groups, certificate_name):
    return [
        f"--xalog.nodes.{group.name}.tls.{setting}"
        for group in groups
        for setting in (f"certificate={certificate_name}.pem", f"key={certificate_name}.key", "ca=ca.pem")
    ]
