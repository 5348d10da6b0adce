# After an accepted loss, a node refuses the proven rollback of a vote of 0.1.0

Status: open, in part
Rank: 3
Scripts: coordinator8/node-refuses-coordinator-rollback-of-0.1.0-vote

- **Found by:** a model tester, on real processes, in [the fix for other managers](k19-restoring-one-store-splits-transactions.md). No release had it.
- **Symptom:** A store has a vote in doubt from a coordinator of 0.1.0, is upgraded, and accepts a loss. `resolve --accept-data-loss` proves the rollback, gets `INVALID_STATE`, and exits with 6. The keys stay locked until an operator decides. Nothing is lost.
- **Cause:** `check_rollback_after_loss` exempts only the current format ID of xalog's coordinator.
- **Fix:** Recovery sets the new field `RollbackRequest.is_verified`, which the node accepts in place of the format ID. Older nodes ignore it.
- **Option that lost:** Exempting the format ID of 0.1.0 would also admit the presumed rollback of a coordinator that still runs 0.1.0.
- **Still open:** That fix [split a transaction](expired-0.1.0-commit-is-rolled-back.md), because a sibling without a record may have had a commit that has expired. So the vote waits for an operator again, unless a participant proves the rollback otherwise. `GetBranch` could say that no outcome of the vote's age has expired. A store that 0.1.0 has served does not know that for the time before its upgrade: 0.1.0 recorded no expiry, so its files are equal whether the sibling never voted or its commit has expired. The vote precedes the upgrade, so no such answer can prove this rollback.
- **Test:** `crates/xalog-coordinator/tests/in_process/lost_epochs.rs`, `proven_rollback_of_a_vote_of_release_0_1_is_delivered_after_an_accepted_loss`, expected to fail. `restored_vote_of_release_0_1_follows_the_rollback_of_its_sibling` shows the fixed part.
