# A transaction splits if a node's disk is reverted together with the coordinator's log

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

A node's disk is rolled back together with a coordinator's log, or `--retire-store` names the store with the only commit. The transaction is split. [journal/bugs/k13-copies-of-a-decision-log.md](../../journal/bugs/k13-copies-of-a-decision-log.md), [journal/unmarked-arbitration.md](../../journal/unmarked-arbitration.md).

Observed for the rollback, in crates/xalog-coordinator/tests/in_process/assumptions.rs. Operator: yes, if both share a VM. Three of four cases were fixed; proof for the fourth, none for retirement. Untried: keep rollbacks unreleased until they are acknowledged.
