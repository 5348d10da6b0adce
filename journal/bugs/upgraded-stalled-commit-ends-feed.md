# After the upgrade to 0.3.0, the commit of a stalled branch ends a current feed with `HISTORY_EXPIRED`

Status: fixed
Scripts: history/upgraded-stalled-commit-ends-feed

- **Found by:** a model tester, on real processes.
- **Symptom:** A consumer without lag got `HISTORY_EXPIRED` at the commit of a branch that the cleaner of format 3 or earlier had moved.
- **Cause:** Readers search, and the history keeps, only sealed segments with the manifest property `records-in-`, which those formats lack.
- **Fix:** Each start, and each standby, sets the property for the segments of the checkpoint's branches in doubt. It precedes the replay, so it also covers a commit in the log's tail. The next write of the manifest stores it, so a start needs no free space. Searching every sealed segment instead would read the whole store for each expired record.
- **Test:** `the_change_feed_finds_a_vote_that_an_earlier_version_has_relocated` in `crates/xalog-engine/tests/engine/format.rs`.
