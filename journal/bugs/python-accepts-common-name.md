# The Python client accepts a node's certificate by its common name, if it has no `subjectAltName`

Status: open
Rank: 2
Scripts: none

- **Found by:** a model developer, who looked for [the Java client's mistake](java-accepts-common-name.md) in the other clients.
- **Symptom:** A certificate of the same authority with `CN=localhost` and no `subjectAltName` passes for the node `localhost`. Rust and Java refuse it. An application's certificate that is named after a node's machine, and has no extended key usage, would be one.
- **Cause:** gRPC's core falls back to the common name. Its Python API has no option against that, no callback for verification, and no access to the server's certificate.
- **Tried, and undone:** BoringSSL refuses such a certificate under an authority with name constraints, and verifies no signature of a chain's last authority. So commit 0d330fc7 added a constraint to the client's copy of each such authority. That refused valid deployments that 0.3.0 serves: [a key rollover](python-refuses-rollover-authority.md), an issuer's name in another string type, and [an email address in UTF8String](python-refuses-utf8-email-subject.md). It also missed three kinds of chain. Key identifiers would repair some of these, but the client cannot know which chain BoringSSL will build, and no constraint avoids the last refusal.
- **Left to try:** A relay behind a private socket that runs TLS outside gRPC, and copies every byte in Python. A check with `ssl` on a connection of its own proves nothing about gRPC's connection.
- **Workaround:** Give applications' certificates the extended key usage `clientAuth` alone.
- **Test:** `test_common_name_does_not_replace_the_alternative_names` in `clients/python/tests/test_tls.py` is expected to fail.
