# An upgraded decision log does not decide a transaction from before its last compaction

Status: open
Scripts: coordinator8/upgraded-log-forgets-earlier-runs

- **Found by:** a model tester, on real processes, in [the fix of a split](slow-clock-hides-lost-run.md). No release had it.
- **Symptom:** Under 0.2.0, a run crashes with an unmarked transaction prepared everywhere. A later run compacts the log while a participant is down. After the upgrade, `resolve` exits with 9, and the keys stay locked until an operator decides. Nothing is lost.
- **Cause:** A compacted log of 0.2.0 has only the epoch of its last run, and a log now presumes a rollback only for epochs that it has recorded.
- **Fix:** None. Claiming every earlier epoch would also claim a lost run, which was the split. Let `resolve` of the old release exit with 0 before the upgrade.
- **Test:** `crates/xalog-coordinator/tests/in_process/lost_epochs.rs`, `compacted_log_of_an_earlier_release_rolls_back_a_transaction_of_an_earlier_run`, expected to fail. The test before it is its control.
