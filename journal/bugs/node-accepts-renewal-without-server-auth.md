# A node whose CA file has only the clients' authority accepts a renewal without `serverAuth`

Status: fixed
Scripts: subjects/node-accepts-renewal-without-server-auth

- **Found by:** a model tester, on real processes.
- **Symptom:** The node loaded a certificate with `clientAuth` alone, and every new connection failed.
- **Cause:** Only the verification against the node's own CA file checked that usage, and it fails for both certificates there.
- **Fix:** `serverAuth` is one of the requirements that a server's renewal must not lose.
- **Test:** `renewal_that_peers_or_boringssl_would_reject_does_not_replace_a_working_certificate` in `crates/xalog/tests/end_to_end/tls/reload.rs`.
