# A single voter's reverted disk can roll a reported commit back on every store

Status: open
Rank: 2
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

A single voter's disk is lost or reverted. Its commits are lost. If the image lacks only a one-sync vote and the coordinator has died too, a reported commit is rolled back on every store. [journal/bugs/k1-old-disk-rolls-back-one-sync-commit.md](../../journal/bugs/k1-old-disk-rolls-back-one-sync-commit.md).

Observed. `disk_image_from_just_before_a_vote_rolls_back_a_one_sync_commit_on_every_node` asserts it. Operator: yes for a revert, rarely for that timing. Proof; syncing the votes' points would only detect it, and was not built.
