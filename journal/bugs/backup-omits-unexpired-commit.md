# A fleet backup ignores a sibling's commit during the second half of its retention

Status: fixed
Scripts: proofs/backup-omits-unexpired-commit

- **Found by:** a model tester, on real processes. It was a regression of [ignoring expired outcomes](../two-phase-evidence.md).
- **Symptom:** the restore asked an operator about a branch whose commit `xalog transaction` proved.
- **Cause:** a store's files lack the retention period, so the backup took the horizon, which is half a period old, for the expiry timestamp.
- **Fix:** `GetTransactionResponse` has the node's `expiry_timestamp`. The backup reads it after the cut, so it covers every XID that was reused before the cut. For a node of 0.3.0, which sends none, the horizon still applies, and an outcome below it adds doubt.
- **Option that lost:** a timestamp in the manifest lags behind the node's, and release 0.3.0 would leave a stale one, which lets an expired commit decide a reused XID.
- **Cost:** one more query for each store, under `--outcome-retention`.
- **Changed test:** `a_backup_shows_exactly_the_outcomes_that_its_node_has_not_expired` in `crates/xalog-engine/tests/engine/retention.rs` replaces `a_backup_reports_an_outcome_below_its_horizon_as_doubt`, and keeps its assertions for a node of 0.3.0.
- **Test:** `restore_follows_an_unexpired_commit_below_the_horizon` in `crates/xalog/tests/end_to_end/fleet/backup.rs`.
