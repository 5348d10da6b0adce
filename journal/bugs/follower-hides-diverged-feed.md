# A follower answers a position of a discarded timeline with a retryable error

Status: fixed
Scripts: evidence/follower-hides-diverged-feed

- **Found by:** a model tester, on real processes.
- **Symptom:** After a restore to an earlier record, a consumer that read from a follower got `UNAVAILABLE` instead of `HISTORY_DIVERGED`, and kept the discarded rows.
- **Cause:** The follower compared the sequence numbers first, and took the position for one that it had not reached yet.
- **Fix:** It compares the timelines first. A member serves only while it has its leader's log, and copies replicate each other only on one timeline, so its answer is the leader's.
- **Cost:** None.
- **Test:** `follower_refuses_a_position_of_another_timeline_beyond_its_log` in `crates/xalog/tests/replication/change_feed.rs`.
