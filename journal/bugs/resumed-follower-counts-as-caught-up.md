# A follower that returns from a pause counts as caught up for 2 s

Status: fixed
Scripts: groups/resumed-follower-counts-as-caught-up

- **Found by:** a model tester, on real processes.
- **Symptom:** a rolling restart relies on it, and commits wait for its whole catch-up.
- **Cause:** the lag was measured in ticks since a heartbeat of the leader, and a pause or a partition has neither.
- **Fix:** after 2 s without its leader, by the clock, a follower must come within 0.2 s again. It first skips 0.4 s of heartbeats, which may have waited in its sockets.
- **Cost:** such a follower is reported as `joining` for about 0.4 s longer. Its confirmations count meanwhile.
- **Test:** `a_follower_that_returns_from_a_pause_or_a_partition_counts_only_once_it_has_caught_up` in `crates/xalog-replication/src/control/tests.rs`.
