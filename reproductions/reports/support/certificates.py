"""Issues certificates with openssl for a fixture."""

import subprocess


def run_openssl(*arguments):
    subprocess.run(["openssl", *map(str, arguments)], check=True, capture_output=True)


class Authority:
    def __init__(self, fixture):
        self.fixture = fixture
        self.key, self.certificate = fixture.create_path("ca-key"), fixture.create_path("ca")
        run_openssl(
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-days",
            2,
            "-subj",
            "/CN=test-ca",
            "-keyout",
            self.key,
            "-out",
            self.certificate,
        )

    def issue_certificate(self, subject, string_mask="utf8only"):
        """Returns the XALOG_TLS_* variables. string_mask is the option of openssl.cnf that selects the string types."""
        key, certificate, configuration = (self.fixture.create_path(name) for name in ("key", "certificate", "openssl"))
        configuration.write_text(f"[req]\ndistinguished_name = name\nstring_mask = {string_mask}\n[name]\n")
        run_openssl(
            "req",
            "-x509",
            "-config",
            configuration,
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-days",
            2,
            "-utf8",
            "-multivalue-rdn",
            "-subj",
            subject,
            "-CA",
            self.certificate,
            "-CAkey",
            self.key,
            "-addext",
            "basicConstraints=CA:FALSE",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
            "-keyout",
            key,
            "-out",
            certificate,
        )
        return {
            "XALOG_TLS_CERTIFICATE": str(certificate),
            "XALOG_TLS_KEY": str(key),
            "XALOG_TLS_CA": str(self.certificate),
        }

    def start_node(self, rules):
        """Later commands of the fixture use an operator's certificate, unless they get other variables."""
        rules_path = self.fixture.create_path("rules")
        rules_path.write_text(rules)
        self.fixture.environment |= self.issue_certificate("/CN=node/OU=xalog-peer/OU=xalog-operator")
        return self.fixture.start_single_node("--access-rules", rules_path)
