# One flipped bit on a group's leader fails every base until the next scrub, although two copies are intact

Status: fixed
Scripts: archive/damaged-leader-copy-blocks-bases

- **Found by:** a model tester, on real processes.
- **Symptom:** One flipped bit in a leader's segment failed every base and backup until the next scrub, although the followers' copies were intact.
- **Cause:** A backup told the node of a damaged table, but not of a damaged segment.
- **Fix:** It sends the same request for a segment, and the leader repairs that from a follower. That attempt still fails, and the next succeeds. A leader of 0.3.0 ignores the name.
- **Test:** `a_backup_that_finds_a_damaged_segment_has_the_leader_repair_it` in `xalog/tests/replication/repair.rs`.
