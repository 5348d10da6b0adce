# Recovery rolls back a restored vote of 0.1.0 whose sibling's commit has expired

Status: fixed
Scripts: fleet12/expired-0.1.0-commit-is-rolled-back

- **Found by:** a model tester, on real processes, in [a fix for an outage](node-refuses-coordinator-rollback-of-0.1.0-vote.md).
- **Symptom:** A backup has a vote of a 0.1.0 coordinator, which then commits on both stores. After `--outcome-retention`, one store is restored, and `resolve --accept-data-loss` rolls the vote back. The transaction is split. Other commits, which the second store has, are listed as discarded on every store.
- **Cause:** Outcomes with the format ID of 0.1.0 expire, but recovery took a participant without a record for one that had never voted. Until `is_verified`, the node's refusal had stopped that rollback.
- **Fix:** For that format ID, recovery treats a missing record as one that may be lost, and reports no commit as discarded.
- **Cost:** Such a vote is rolled back only on a recorded rollback, or if the log has its run and a store without a loss still lists it. Otherwise it waits for an operator, even if no node has a retention period. A commit of 0.1.0 that every store has lost is reported as not atomic.
- **Option that lost:** Removing `is_verified` keeps the vote in doubt too, but `resolve` would still show the operator the decision "rollback".
- **Test:** `crates/xalog-coordinator/tests/in_process/lost_epochs.rs`, `restored_vote_of_release_0_1_stays_in_doubt_after_the_commit_of_its_sibling_has_expired` and `logged_commit_of_release_0_1_is_not_reported_as_discarded`.
