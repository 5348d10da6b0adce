# A single voter's reverted disk can roll a reported commit back on every store

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** A single voter's disk is reverted, and its later commits are lost. If the image lacks only a one-sync vote, and the coordinator has died too, a reported commit is rolled back on every store.
- **Proof:** [In another run](k1-old-disk-rolls-back-one-sync-commit.md), the node crashes before the request arrives, and the coordinator before any answer. Every disk is equal, and that run must roll back. The node's own [synced position](../synced-position.md) is reverted with it.
- **Not built:** Syncing the votes' points on the coordinator before its answer would detect the image. That is the two-phase commit which `prepare` offers. It cannot restore the rows, which only the reverted disk had.
- **Test:** The expected failure `reported_commit_is_not_rolled_back_beside_a_reverted_disk` in `xalog-coordinator/tests/in_process/assumptions.rs`.
