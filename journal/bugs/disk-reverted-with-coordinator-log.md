# A transaction splits if a node's disk is reverted together with the coordinator's log

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** A node's disk is reverted together with a coordinator's log, as when both share a VM, or `--retire-store` names the store with the only commit. The transaction is split.
- **Proof:** In one run, the disk and the log are copied, a transaction commits on both nodes and is released, and the copies return. In the other, that node goes down at the time of the copy, the transaction uses only the other node, and the log's copy returns. [Every file is equal](k13-copies-of-a-decision-log.md), and the second run needs no action. A retired store never answers again, so a run in which it had committed equals one in which it had not.
- **Left to try:** The proof does not cover a branch that the image has in doubt, which the test uses. [Keeping rollbacks unreleased](../unmarked-arbitration.md) until they are acknowledged would leave that branch to an operator. Every transaction that began after the copy would stay split.
- **Test:** The expected failure `transaction_stays_atomic_if_a_disk_is_rolled_back_together_with_the_log` in `xalog-coordinator/tests/in_process/assumptions.rs`.
