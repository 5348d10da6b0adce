# A node accepts a renewed Ed25519 certificate, with which no Java or Python client can connect

Status: fixed
Scripts: access/ed25519-renewal-locks-out-clients

- **Found by:** a model tester, on real processes.
- **Symptom:** The node reloaded, and `xalog put` worked, but every new connection of Java and Python failed. So it did for a key usage without `digitalSignature`.
- **Cause:** The node accepted whatever rustls can sign with. Both clients use BoringSSL, which is stricter.
- **Fix:** A node refuses such a renewal, unless its previous certificate was alike. It logs a warning if it starts with one.
- **Options that lost:** Refusing to start would stop a deployment that has only Rust clients.
- **Test:** `renewal_that_peers_or_boringssl_would_reject_does_not_replace_a_working_certificate` in `crates/xalog/tests/end_to_end/tls/reload.rs`.
