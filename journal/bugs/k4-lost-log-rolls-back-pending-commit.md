# A lost or old decision log rolls back a commit that was reported as pending

Status: open, in part
Scripts: none (K4)

- **Found by:** the developers, by reasoning. The tests reproduce it.
- **Symptom:** An unmarked commit is logged and reported, no participant receives it, and the log is lost or replaced by an old copy. Recovery rolled it back everywhere.
- **Cause:** Presumed abort trusted a log that could not have had the record.
- **Attempts:** Fixed for a lost log, and for a copy from before the transaction's epoch: the log lists its epochs, and presumes no abort for another. The branches stay in doubt, `xalog resolve` names them and exits with 9, and recovery follows the operator's decision of one branch. Cost: undecided transactions of a lost epoch need an operator too. A copy from within the epoch remains: it equals the log of a coordinator that crashed when it was taken and had not logged the commit, and the nodes are the same too. Only refusing every presumed abort would be safe.
- **Test:** `crates/xalog-coordinator/tests/in_process/evidence.rs`, `pending_commit_that_no_node_has_received_is_not_rolled_back_by_a_log_that_lacks_its_epoch`; `crates/xalog-coordinator/tests/in_process/open_bugs.rs`, `pending_commit_survives_a_copy_of_the_log_from_its_own_epoch`, expected to fail.
