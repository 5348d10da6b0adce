# A short catch-up from a mirror drops an accepted loss

Status: fixed
Scripts: operator7/short-catch-up-drops-accepted-loss

- **Found by:** a model tester, on real processes.
- **Symptom:** After an accepted loss, the node's disk was restored from the same backup and caught up from its mirror. `resolve` then rolled back committed branches that it had left to an operator, and the check of a fleet restore failed for good.
- **Cause:** Batches carry no manifest properties, and the next snapshot erased them on the mirror too.
- **Fix:** Each copy's status has its record of the last loss. A node or a new leader keeps the latest of its own and those of the copies with the latest log, [however it catches up](mirror-erases-accepted-loss.md). Cost: a field in the replication protocol. A mirror that continues its old log gets the record only with its first checkpoint after the node's start; the manual has the operator empty it instead.
- **Later:** [Timelines](../timelines.md) replaced this fix.
- **Test:** `end_to_end/fleet/timelines.rs`, `a_copy_from_before_a_restore_does_not_join_the_restored_group`.
