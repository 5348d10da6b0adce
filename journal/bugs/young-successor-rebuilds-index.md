# Seen once: the successor in a new group rebuilt its whole index

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

A successor rebuilt its whole index in a group that was 1.3 s old, probably for lack of a checkpoint. `a_successor_has_the_fence_of_a_branch_and_rebuilds_no_index` now waits for one. [journal/changed-tests.md](../../journal/changed-tests.md).
