# A client takes an expired commit on a node of 0.2.0 for a rollback

Status: fixed
Scripts: operator15/import-into-0.2.0-overwrites-updates

- **Found by:** a model tester, on real processes.
- **Symptom:** The new `xalog import` writes to a node of 0.2.0 with `--outcome-retention`, is killed, and is repeated after that period. It overwrites 4,000 acknowledged updates, and exits with 0.
- **Cause:** 0.2.0 never sends `retained_age_ms`, whose absence means that nothing expires. The Rust, Java and Python clients, the coordinator and the Java resolvers all read it that way, and their handshakes refused only 0.1.0.
- **Fix:** A node sets `GetStoreInfoResponse.reports_expired_outcomes`, and all three clients refuse one that does not. That also covers the other evidence that 0.2.0 omits from its streams, such as `may_have_lost_records`. Cost: an application or command that is upgraded before its node fails until the node is upgraded.
- **Not covered:** `xalog transaction` uses the admin service, which has no handshake. Its lookups on 0.2.0 have that release's evidence, which includes the horizon of expiry.
- **Options that lost:** Treating the missing age as 0 needs a rule for each omitted field in each client.
- **Test:** `no_request_reaches_a_node_that_does_not_report_expired_outcomes` in `xalog-client`, Java's `WaitFieldsTest`, and Python's `test_node_that_does_not_report_expired_outcomes_gets_no_request`. `scripts/check-upgrade` tries a real node and a real group of 0.2.0.
