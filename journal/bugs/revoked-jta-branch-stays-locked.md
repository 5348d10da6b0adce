# After a failover, a revoked application cannot decide its JTA branches

Status: fixed
Scripts: none

- **Found by:** a model tester, by review, and then by a test.
- **Symptom:** A manager's branch has voted, its application loses the prefixes or its entry, and the store restarts or fails over. The commit then gets `PERMISSION_DENIED`, which Narayana reports as success, and the keys stay locked until an operator acts. The manual promised the opposite, also for its procedure to retire an application. In turn, any application with the same prefixes could decide the branch.
- **Cause:** Only a series of XIDs had a logged owner. A manager's XID has no series, so after a restart it went by its locks, which a revoked subject cannot take.
- **Fix:** Under access rules, the vote of an XID outside a series names its subject, and so does the checkpoint. One-sync commits, and stores without rules, write nothing more to the log.
- **Test:** `revoked_subject_decides_its_votes_after_a_replay_cleaning_and_a_rebuild` in `crates/xalog-engine/tests/engine/xid_claims.rs`.
