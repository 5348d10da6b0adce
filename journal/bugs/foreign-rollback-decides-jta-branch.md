# Another application's rollback proves the rollback of a JTA branch

Status: fixed
Scripts: subjects/foreign-rollback-decides-jta-branch

- **Found by:** a model tester, on real processes.
- **Symptom:** Inventory prepared and rolled back a branch under the global transaction ID of billing's branch in doubt. `xalog transaction` called the rollback proven, and `restore` refused `--commit`.
- **Cause:** Only commits were compared by their owners. A foreign rollback is a proof only in a series, where it takes the participant's own XID.
- **Fix:** Outside a series, a rollback whose owner differs from that of a vote in doubt counts as no branch. Plans look up the owners of such rollbacks, also of those after the cut. This needs the owners that format 5 logs.
- **Cost:** The rollback of a manager that uses two applications is presumed instead of proven, so it needs every store's answer.
- **Test:** `only_the_own_applications_rollback_outside_a_series_proves_the_decision` and `plan_takes_only_the_own_applications_rollback_outside_a_series_for_a_proof` in `crates/xalog/tests/end_to_end/tls/access_rules/owners.rs`.
