# A group accepts renewed certificates that cannot authenticate its members to each other, and stops at its next failover

Status: fixed
Scripts: access/renewal-without-client-auth-stops-group

- **Found by:** a model tester, on real processes.
- **Symptom:** All members reloaded a certificate with only the extended key usage `serverAuth`. After the leader's failure, no commit succeeded.
- **Cause:** A renewal was checked only as a server's certificate.
- **Fix:** A renewal must keep what its process needs, which `crates/xalog-tls/src/usage.rs` lists. A node with `OU=xalog-peer` needs `clientAuth`. A node that starts without it logs a warning.
- **Options that lost:** Deciding by `--peer` misses a single node that has gained members. Refusing to start would stop a single node that works.
- **Cost:** A single node with that role takes such a renewal only at a restart, or once its certificate has expired.
- **Test:** `renewal_that_peers_or_boringssl_would_reject_does_not_replace_a_working_certificate` in `crates/xalog/tests/end_to_end/tls/reload.rs`.
