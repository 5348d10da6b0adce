# A follower's restart stopped the store if the leader could not reach the other follower

Status: fixed
Scripts: shutdowns/restart-beside-cut-link-stops-store

- **Found by:** a model tester, on real processes.
- **Symptom:** All three ran, and the restarted member reached both others, but was never admitted. 0.3.0 has it too.
- **Cause:** A witness must answer the leader, which stayed because the unadmitted member answered it.
- **Fix:** A leader steps down if, for 2 s, it has neither a write quorum of admitted voters nor the witnesses for a follower that reaches an election quorum. That follower then wins with all votes. This also covers a crash. The script's outage is 2.5 s.
- **Test:** `a_follower_restarts_while_only_the_leader_cannot_reach_the_other_follower` in `crates/xalog-replication/src/control/tests/silent_members.rs`, which failed without the fix.
