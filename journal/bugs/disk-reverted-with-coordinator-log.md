# A transaction splits if a node's disk is reverted together with the coordinator's log

Status: open, in part
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** A node's disk is reverted together with a coordinator's log, as when both share a VM, or `--retire-store` names the store with the only commit. The transaction is split.
- **Fixed part:** Recovery took a sibling's release for the rollback of a branch that the image has in doubt. The coordinator now logs which transactions are finished before it releases any. A release of another one proves that the log is a copy, whose history points cannot vouch for the disk. The branch then stays in doubt as unprovable, marked or not, and an operator can commit it. The record follows an empty `Delivered`, which 0.3.0 reads as before. On real processes, with a node and the log of `xalog bench` reverted by 5 s, `resolve` rolled 6 branches back and exited with 0; it now keeps all 9 of such a run, and exits with 9.
- **Cost:** Up to one sync of the log before each round of releases, and one more round trip for a rollback in recovery. An undelivered rollback needs an operator if its release is missing from a restored copy of the log. [A stalled or full log delays releases](stalled-log-leaves-rollbacks-in-doubt.md).
- **Option that lost:** [Keeping rollbacks unreleased](../unmarked-arbitration.md) until they are acknowledged, so that no release proves a rollback. It was built for unmarked transactions, and kept the branch in doubt. But it failed three tests in which a current log has released a rollback, such as `rolled_back_or_released_sibling_decides_without_the_one_that_is_down`. The runs of 0.3.0 would have needed an operator too.
- **Still open:** Every transaction that began after the copy stays split. Another coordinator, `resolve --watch` and `xalog transaction` have no log, so for them the release still proves a rollback.
- **Proof, for the records of today:** In one run, the disk and the log are copied, a transaction commits on both nodes and is released, and the copies return. In the other, that node goes down at the time of the copy, the transaction uses only the other node, and the log's copy returns. [Every file is equal](k13-copies-of-a-decision-log.md), and the second run needs no action. A retired store never answers again, so a run in which it had committed equals one in which it had not.
- **Left to try:** Each node could keep the newest history point of every other store that a vote has named, and report it to coordinators. That would tell the first two runs apart, and refuse the disk. It needs a new replicated record, and restores no row.
- **Test:** In `xalog-coordinator/tests/in_process/assumptions.rs`, `release_that_the_log_lacks_does_not_roll_back_the_vote_of_a_reverted_disk`. `transaction_stays_atomic_if_a_disk_is_rolled_back_together_with_the_log` is expected to fail; it now takes the copies before its transaction.
