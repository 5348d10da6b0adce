# Recovery splits a transaction when a decision log is copied, or rolled back together with a disk

Status: open, in part
Scripts: coordinator/second-resolve-splits-commit (K13)

- **Found by:** the developers, by reasoning. The tests reproduce each case.
- **Symptom:** (1) An old log was used without every node listed, and released a commit that a node still needed. (2) A process with a copy of the log rolled back and released a running transaction, and its owner then reported `Delivery::Complete`. (3) A copy from within an epoch rolls back one branch of an unmarked commit and stops; the newer log returns and commits the others. (4) A disk and the log return to a moment at which a branch was in doubt, and the sibling's release rolls it back.
- **Cause:** (1) and (2) took a release for more than it shows. In (3) and (4), nothing tells the copy from the original.
- **Attempts:** (1) is fixed; see `second-resolve-splits-commit.md`. (2) is fixed: the owner reports `Conflict` if its logged commit meets a release. (3) follows from the presumed abort that `k4-lost-log-rolls-back-pending-commit.md` shows to be unavoidable, and the newer log reports the split. Sending every decision through one participant first would turn it into the loss of the whole commit, for a fourth sync and no delivery while that node is down; not built. In (4), every surviving file equals those of a run in which the owner rolled back while that node was down. Keeping rollbacks unreleased until they are acknowledged would leave the branch in doubt instead. It was not built, because the disk has silently lost every later commit too, which only replication prevents.
- **Test:** `crates/xalog-coordinator/tests/in_process/reported_outcomes.rs`, `commit_that_a_process_with_a_copy_of_the_log_has_rolled_back_is_not_reported_as_complete`; `open_bugs.rs` beside it, `transaction_stays_atomic_when_a_newer_log_returns` and `transaction_stays_atomic_when_a_disk_is_rolled_back_together_with_the_log`, expected to fail.
