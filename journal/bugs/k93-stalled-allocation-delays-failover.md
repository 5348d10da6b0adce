# A leader whose disk stalled while it allocated a segment was replaced only after 5 s

Status: fixed
Scripts: none (K93)

- **Found by:** a model reviewer before 0.2.0.
- **Symptom:** the leader's disk stalls when it needs a new head segment. Writes waited for 5 s, although the manual gives 1 s for a stalled sync and 2 s at most for a failover. Nothing was lost.
- **Cause:** during a stalled sync, a follower that has confirmed the batch shows that its disk is faster. Here no follower has the batch, so the timeout was longer.
- **Fix:** followers allocate their own segments, and their heartbeats now say whether they have the next one. If one does and the leader does not, the leader steps down after 1 s. Without that evidence the timeout stays 5 s, because disks that are all slow would cause elections in a loop.
- **Test:** `crates/xalog-simulation/src/group/directed_tests.rs`, `leader_whose_segment_allocation_stalls_is_replaced_within_two_seconds`, which measures simulated time.
