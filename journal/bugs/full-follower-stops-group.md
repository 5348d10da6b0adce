# A healthy group on equal volumes stops after deletes that large branches follow

Status: fixed
Scripts: core7/full-follower-stops-group

- **Found by:** a model tester, on real processes.
- **Symptom:** Rows fill the volumes, most are deleted, and branches of 40 MiB follow at once. The leader stays `blocked` and both followers `joining` until all restart. Nothing is lost.
- **Cause:** The leader admitted records by the space that the followers would have after their next snapshot. The batches did not fit before it, and no later snapshot fitted without them.
- **Fix:** A record must fit [before that snapshot](../mirror-space.md#a-smaller-or-a-filled-volume), and a large one waits for it for up to 10 s. Limiting the spare segments alone still failed 1 of 2 runs, because a large record extends its segment.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/space.rs`, `a_large_record_waits_until_the_follower_has_removed_the_segments_that_the_leader_has_freed`.
