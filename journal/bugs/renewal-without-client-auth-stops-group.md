# A group accepts renewed certificates that cannot authenticate its members to each other, and stops at its next failover

Status: open
Rank: 3
Scripts: access/renewal-without-client-auth-stops-group

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage.

**Promise:** promise (a) (docs/deployment.md: "A server keeps the previous one while it is unusable"), promise (b) and promise (c).

**Trigger:** an ordinary mistake. The renewal has the same subject, names and authority, but only the extended key usage `serverAuth`, as from an issuer's "server" profile. The manual mentions no usage. On Kubernetes all members share one secret, so they renew together. Later the leader fails.

**Expected and got:** the members should keep their certificates and set `xalog_tls_reload_failed`, as for a lost role or name. All three log `reloaded the TLS files`, the metric stays 0, and the group serves over its open connections. After the leader's failure no commit succeeds within 30 s. The survivors log `certificate does not allow extended key usage for client authentication`.

**Runs:** 4 of 4. With both usages, 0 of 4: a commit succeeds after 0.4 s.

**Cause:** `Credentials::parse`, `crates/xalog-tls/src/context.rs:138`, verifies the chain only as a server's, and `check_replacement_of` (line 186) compares only that. Members also present it as clients.

**Suggested fix:** also verify it with the `WebPkiClientVerifier`, and refuse a replacement that loses this use. Refuse it at startup with `--peer`, and document both usages.

**Test:** [`reproductions/access/renewal-without-client-auth-stops-group`](../../reproductions/access/renewal-without-client-auth-stops-group/run), which is expected to fail.

The promises:

- (a) A server keeps its previous certificate while the new one is unusable, not yet valid or outside the authorities, and only a restart applies one that lacks `OU=xalog-peer` or a previous name.
- (b) Three or four voters serve without any one member, and five without any two, or without one while another is on an old disk; two voters need both, but either disk may be lost.
- (c) Another member serves about 0.5 s after a leader's failure, later under overload or with a checkpoint above 32 MiB.
