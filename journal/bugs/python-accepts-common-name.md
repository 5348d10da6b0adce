# The Python client accepts a node's certificate by its common name, if it has no `subjectAltName`

Status: fixed
Scripts: none

- **Found by:** a model developer, who looked for [the Java client's mistake](java-accepts-common-name.md) in the other clients.
- **Symptom:** A certificate of the same authority with `CN=localhost` and no `subjectAltName` passed for the node `localhost`. Rust and Java refuse it.
- **Cause:** gRPC's core falls back to the common name. Its Python API has no option against that, no callback for verification, and no access to the server's certificate.
- **Fix:** BoringSSL, which the wheels of `grpcio` contain, refuses a certificate without a `subjectAltName` if its common name looks like a host and an authority of its chain has name constraints. It verifies no signature of a chain's last authority. So the client adds a constraint that excludes no real name to its copy of each such authority. That ran with `grpcio` 1.66.2 and 1.85.1. A `grpcio` that is built against OpenSSL was not tried.
- **Options that lost:** A check with `ssl` on a connection of its own proves nothing about gRPC's connection. A relay that runs TLS outside gRPC would copy every byte in Python.
- **Wrong guess:** Constraining only self-signed roots. gRPC also accepts a chain that ends at an intermediate authority.
- **Test:** `test_common_name_does_not_replace_the_alternative_names` in `clients/python/tests/test_tls.py`.
