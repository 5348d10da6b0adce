# The Python client accepts a node's certificate by its common name, if it has no `subjectAltName`

Status: fixed
Scripts: none

- **Found by:** a model developer, who looked for [the Java client's mistake](java-accepts-common-name.md) in the other clients.
- **Symptom:** A certificate of the same authority with `CN=localhost` and no `subjectAltName` passes for the node `localhost`. Rust and Java refuse it. An application's certificate that is named after a node's machine, and has no extended key usage, would be one.
- **Cause:** gRPC's core falls back to the common name. Its Python API has no option against that, no callback for verification, and no access to the server's certificate.
- **Tried, and undone:** BoringSSL refuses such a certificate under an authority with name constraints, and verifies no signature of a chain's last authority. So commit 0d330fc7 added a constraint to the client's copy of each such authority. That refused valid deployments that 0.3.0 serves: [a key rollover](python-refuses-rollover-authority.md), an issuer's name in another string type, and [an email address in UTF8String](python-refuses-utf8-email-subject.md). It also missed three kinds of chain. Key identifiers would repair some of these, but the client cannot know which chain BoringSSL will build, and no constraint avoids the last refusal.
- **Fix:** Before each channel, the client runs a handshake with `ssl`, which verifies the chain and the `subjectAltName`. That alone would prove nothing about gRPC's connection, so the channel trusts only the verified certificate, in place of the authorities. gRPC accepts a partial chain, so a node's own certificate can be its trust anchor. The first handshake is reset before the client's last message, so it needs no key and the node logs nothing. It has no thread, and a search polls it like any probe.
- **Not built:** A relay that runs TLS outside gRPC would copy every byte in Python.
- **Cost:** Two more round trips for each new TLS connection. An attempt fails with a retryable error if the address presents another certificate a moment later, as at a renewal, or behind a balancer whose members have different ones. A proxy that ends TLS must support version 1.3, as every node does.
- **Tests:** `test_common_name_does_not_replace_the_alternative_names` and `test_connection_is_refused_unless_it_has_the_certificate_that_was_checked` in `clients/python/tests/test_tls.py`. That file passes with grpcio 1.66.0 too, including the deployments that the first attempt refused.
