# Recovery splits a transaction when a decision log is copied, or rolled back together with a disk

Status: closed; what remains is outside the [assumptions](../../docs/guarantees.md#assumptions)
Scripts: coordinator/second-resolve-splits-commit (K13)

- **Found by:** the developers, by reasoning. The tests reproduce each case.
- **Symptom:** (1) An old log was used without every node listed, and released a commit that a node still needed. (2) A process with a copy of the log rolled back and released a running transaction, and its owner then reported `Delivery::Complete`. (3) A copy from within an epoch rolls back one branch of an unmarked commit and stops; the newer log returns and commits the others. (4) A disk and the log return to a moment at which a branch was in doubt, and the sibling's release rolls it back.
- **Cause:** (1) and (2) took a release for more than it shows. In (3) and (4), nothing tells the copy from the original.
- **Attempts:** (1) is fixed; see `second-resolve-splits-commit.md` and `old-log-releases-without-unpinned-node.md`. (2) is fixed: the owner reports `Conflict` if its logged commit meets a release.
- **(3) was first fixed** for logs that are used one after the other, while the participants answer. Recovery asks the participants before it resends a logged commit. It commits once one has committed, or the vote is marked, or all have answered and none is rolled back. Otherwise it follows the rollback, and reports a conflict. [No caller was told](k4-lost-log-rolls-back-pending-commit.md) of that commit. Cost: one more round trip for each logged commit after a restart; if no participant has received an unmarked commit and one is down, the others keep their locks for `delivery_timeout` longer. Sending every decision through one participant first lost: it costs each commit a fourth sync.
- **That left a silent participant:** After `delivery_timeout`, recovery committed the branches that it could reach, and the silent node may be the one that the copy rolled back. Waiting without a limit was built, and closed this. It failed `storm_with_a_second_crash_loses_nothing`: after an ordinary crash, one paused node kept committed keys locked on all others. The coordinator sees the same in both runs, so it can serve only one.
- **And two processes at once:** The later epoch fences the earlier one on each node, but only while it is connected. The owner is paused after it has logged a commit, a process with a copy rolls back one branch and dies, and the owner then commits the other and reports `Conflict`. For the owner and that node, this equals a run without the copy, unless the fence is durable. A durable fence was not built: it needs a replicated record for each coordinator on each node, and the manual already requires one process for each ID.
- **Fix of both:** Recovery fences every vote before it presumes an abort, and no fenced branch is the first to commit. See [the comparison with an arbiter](../unmarked-arbitration.md).
- **Outside the assumptions, (4):** Run 1: node B's disk and the log are copied, a transaction commits on A and B and is released, and both copies return. Run 2: B goes down at the time of the copy, the same transaction has only A as its participant, and the log's copy returns. Every file is the same, and run 2 needs no action. A branch that the image has in doubt is the only part of the loss that is visible at all. Keeping rollbacks unreleased until they are acknowledged would leave that branch to an operator, but all later commits stay split. Only a second copy of B's log, which [replication](../../docs/replication.md) is, tells the runs apart. No fix is left to try in the coordinator.
- **Test:** `crates/xalog-coordinator/tests/in_process/reported_outcomes.rs`, `commit_that_a_process_with_a_copy_of_the_log_has_rolled_back_is_not_reported_as_complete` and `transaction_stays_atomic_when_a_newer_log_returns`; `assumptions.rs` beside it, for (4); and on real processes, `crates/xalog/tests/coordinator/log_copies.rs`.
