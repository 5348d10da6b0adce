# An upgraded decision log does not decide a transaction from before its last compaction

Status: open
Rank: 3
Scripts: coordinator8/upgraded-log-forgets-earlier-runs

- **Found by:** a model tester, on real processes, in [the fix of a split](slow-clock-hides-lost-run.md). No release had it.
- **Symptom:** Under 0.2.0, a run crashes with an unmarked transaction prepared everywhere. A later run compacts the log while a participant is down. After the upgrade, `resolve` exits with 9, and the keys stay locked until an operator decides. Nothing is lost.
- **Cause:** A compacted log of 0.2.0 has only the epoch of its last run, and a log now presumes a rollback only for epochs that it has recorded.
- **Fix:** None is possible. Let `resolve` of the old release exit with 0 before the upgrade.
- **Two executions with the same files:** In both, run 1 of 0.2.0 prepares an unmarked transaction on a and b, and run 2 compacts the log while b is down. In the first, run 1 crashes before it decides. In the second, it logs the commit, reports `Pending` while neither node is reachable, and loses its disk; run 2 starts from a copy of the log from before run 1. The snapshot of 0.2.0 has one epoch, which comes from the clock, and the stores, their points and the undelivered commits, all of which are equal. The nodes have the same votes. A rollback, which the first needs, discards the reported commit of the second. An operator can tell them apart from the application's records.
- **Option that lost:** Presuming the abort for every epoch before the first record of an old log, without releasing anything, splits nothing. It would bring back [the loss of a reported commit](k4-lost-log-rolls-back-pending-commit.md) to save an operator one command.
- **Test:** `crates/xalog-coordinator/tests/in_process/lost_epochs.rs`, `compacted_log_of_an_earlier_release_rolls_back_a_transaction_of_an_earlier_run`, expected to fail. The test before it is its control.
