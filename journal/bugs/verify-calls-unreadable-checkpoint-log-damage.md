# `verify` reported an unreadable checkpoint as damage to the log

Status: fixed
Scripts: operator11/verify-calls-unreadable-checkpoint-log-damage

- **Found by:** a model tester, on real processes. 0.2.0 did not have it.
- **Symptom:** a bad sector in `index/checkpoint` stopped every start, and `verify` exited with 8. The runbook then leads to a restore, which loses later commits, although deleting the file loses nothing.
- **Cause:** [a failed read of the checkpoint](checkpoint-read-error-deletes-index.md) became an I/O error, and `verify` took one in any file for a fault of the log.
- **Fix:** the start [uses the copy](replica-ignores-checkpoint-copy.md), and `verify` reports an I/O error in `index/` as a fault of the index.
- **Test:** `crates/xalog-engine/tests/engine/checkpoint_copy.rs`, `verification_reports_an_unreadable_checkpoint_as_a_fault_of_the_index`.
