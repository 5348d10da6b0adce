# Seen in simulation: deletes were refused for good after a follower's volume was filled

Status: open
Rank: 4
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Deletes were refused for good after a follower's volume was filled directly after writes, in simulation with 32 KiB segments. `rows_can_be_deleted_after_the_only_follower_is_filled_directly_after_writes` now passes without a fix, and depends on timing. Two more expected failures began to pass in the port to groups, with an inferred cause. [journal/bugs/filled-mirror-cannot-take-cleaner-output.md](../../journal/bugs/filled-mirror-cannot-take-cleaner-output.md), [journal/mirror-withdrawal.md](../../journal/mirror-withdrawal.md).
