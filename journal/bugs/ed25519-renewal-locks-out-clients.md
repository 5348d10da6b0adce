# A node accepts a renewed Ed25519 certificate, with which no Java or Python client can connect

Status: open
Rank: 3
Scripts: access/ed25519-renewal-locks-out-clients

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage.

**Promise:** promise (a) (docs/deployment.md: "A server keeps the previous one while it is unusable"). The manual restricts only the Java client's own key, and names no key type for a node.

**Trigger:** plain use. The renewal has the same subject, names and authority, and an Ed25519 key, as from `openssl req -newkey ed25519`.

**Expected and got:** either every client connects, or the node keeps its certificate and sets `xalog_tls_reload_failed`. The node reloads, and the metric stays 0. `xalog put` works, so an operator's check passes. Every new connection of the Java and Python clients fails with `SSLV3_ALERT_HANDSHAKE_FAILURE`, so running applications stop at the next restart or failover.

In a separate run, a certificate whose key usage lacks `digitalSignature` had the same effect, with `KEY_USAGE_BIT_INCORRECT`.

**Runs:** 4 of 4. With a P-384 key, 0 of 4.

**Cause:** `Credentials::parse` and `check_replacement_of` in `crates/xalog-tls/src/context.rs` accept whatever rustls can sign with. Both clients use BoringSSL, which does not offer Ed25519 by default, and checks the key usage.

**Suggested fix:** in a server, refuse a replacement whose key is neither RSA nor ECDSA, or that lacks `digitalSignature`, unless the previous one was alike. Warn at startup, and document it.

**Test:** [`reproductions/access/ed25519-renewal-locks-out-clients`](../../reproductions/access/ed25519-renewal-locks-out-clients/run), which is expected to fail.

The promises:

- (a) A server keeps its previous certificate while the new one is unusable, not yet valid or outside the authorities, and only a restart applies one that lacks `OU=xalog-peer` or a previous name.
