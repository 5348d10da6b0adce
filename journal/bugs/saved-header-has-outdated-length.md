# A member lists a head segment with the length that it had before a failover

Status: fixed

- **Found by:** a model tester, by reading the proof of [the saved headers](../segment-headers.md). It was not reproduced on real processes, and never released.
- **Symptom:** after a restart, a member could offer a new member or a backup only the start of a head segment.
- **Cause:** the first header of the highest saved head segment proves the log before it, but not the rest of that segment. A former leader saves its length, a failover replaces its tail, and the follower then extends the file without changing the manifest's length. The saved length passed every check.
- **Fix:** the two segments that prove the others are not taken from the file.
- **Test:** `the_last_saved_head_segment_may_have_grown_in_another_history` in `crates/xalog-replication/src/file_set/saved_headers.rs`.
