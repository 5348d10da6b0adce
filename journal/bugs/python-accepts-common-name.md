# The Python client accepts a node's certificate by its common name, if it has no `subjectAltName`

Status: open
Rank: 2

- **Found by:** a model developer, who looked for [the Java client's mistake](java-accepts-common-name.md) in the other clients.
- **Symptom:** A certificate of the same authority with `CN=localhost` and no `subjectAltName` passes for the node `localhost`. Rust and Java refuse it. An application's certificate that is named after a node's machine, and has no extended key usage, would be one.
- **Cause:** gRPC's core falls back to the common name.
- **Options considered:** gRPC's Python API has no option against that fallback, no callback for verification, and no access to the server's certificate. A check with `ssl` on a connection of its own proves nothing about gRPC's connection. A fix has to run TLS outside gRPC, for example in a relay behind a private socket. Nobody has built that.
- **Workaround:** Give applications' certificates the extended key usage `clientAuth` alone.
- **Test:** `test_common_name_does_not_replace_the_alternative_names` in `clients/python/tests/test_tls.py`, which is expected to fail.
