# A leader whose disk stalls while it allocates a segment is replaced only after 5 s

Status: open
Scripts: none (K93)

- **Found by:** a model reviewer before 0.2.0.
- **Symptom:** the leader's disk stalls before it has sent the next batch, as when it needs a new head segment. Writes wait for 5 s, although the manual gives 1 s for a stalled sync and 2 s at most for a failover. Nothing is lost.
- **Cause:** that phase has a timeout of its own, `PREPARATION_TIMEOUT_TICKS`. During a stalled sync, a follower that has confirmed the batch shows that its disk is faster. Here no follower has the batch.
- **Tried:** no code. With 1 s, disks that are all slow to allocate would cause elections in a loop.
- **Test:** `crates/xalog-simulation/src/group/directed_tests.rs`, `leader_whose_segment_allocation_stalls_is_replaced_within_two_seconds`, which is expected to fail. It measures simulated time.
