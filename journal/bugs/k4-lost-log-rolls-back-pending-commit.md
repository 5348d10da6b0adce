# A lost or old decision log rolls back a commit that was reported as pending

Status: fixed
Scripts: none (K4)

- **Found by:** the developers, by reasoning. The tests reproduce it.
- **Symptom:** An unmarked commit is logged and reported, no participant receives it, and the log is lost or replaced by an old copy. Recovery rolled it back everywhere.
- **Cause:** Presumed abort trusted a log that could not have had the record.
- **Attempts:** Fixed for a lost log, and for a copy from before the transaction's epoch: the log lists its epochs, and presumes no abort for another. The branches stay in doubt, `xalog resolve` names them and exits with 9, and recovery follows the operator's decision of one branch. Cost: undecided transactions of a lost epoch need an operator too.
- **A copy from within the epoch** equals the log of a coordinator that crashed when it was taken, so recovery cannot be fixed. The first attempt concluded that nothing can. But the answer can wait: `commit`, `deliver` and `execute_and_decide` now report an unmarked commit only once a participant has acknowledged it, and every recovery finds that. Cost: if no participant answers, the call waits for `request_timeout` and returns `OutcomeUnknown`, where it returned `Pending` after `delivery_timeout`. Above 146 participants, `execute_and_decide` waits for the delivery.
- **The last case** was a caller that took `log_commit`, which sends nothing, for the commit. Run 1: the log is copied, the commit is logged, and the process dies. Run 2: the log is copied, and the process dies before it decides. With the copy in place, every file is the same, and run 2 must roll back. So the call has left the public API. Only the crate's feature `testing` has it, for the fault tests and the demo.
- **Test:** in `crates/xalog-coordinator/tests/in_process/`: `evidence.rs`, `pending_commit_that_no_node_has_received_is_not_rolled_back_by_a_log_that_lacks_its_epoch`; `reported_outcomes.rs`, `unmarked_commit_is_reported_only_once_it_survives_a_copy_of_the_log_from_its_own_epoch`; on real processes, `crates/xalog/tests/coordinator/log_copies.rs`, `reported_commit_survives_the_copy`.
