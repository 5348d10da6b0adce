# A follower that confirmed nothing still reported `following`

Status: fixed
Scripts: replication/lagging-follower-reports-following

- **Found by:** a model tester, on real processes.
- **Symptom:** its volume had stalled, but `xalog status` exited with 0, so a rolling restart went on and stopped the store.
- **Cause:** a follower that had caught up once was reported so for as long as it was admitted.
- **Fix:** it is `joining` again once it has lacked a tip of the leader for 2 s. It stays admitted, so elections are unchanged.
- **Test:** `crates/xalog-replication/src/group/election.rs`, `a_follower_that_stops_confirming_is_no_longer_reported_as_caught_up`.
