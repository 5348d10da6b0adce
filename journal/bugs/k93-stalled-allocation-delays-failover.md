# A leader whose disk stalls while it allocates a segment is replaced only after 5 s

Status: open
Scripts: none (K93); mirrors8/slow-disks-depose-every-leader is the regression of the attempt

- **Found by:** a model reviewer before 0.2.0.
- **Symptom:** the leader's disk stalls when it needs a new head segment. Writes wait for 5 s, although the manual gives 1 s for a stalled sync and 2 s at most for a failover. Nothing is lost.
- **Cause:** during a stalled sync, a follower that has confirmed the batch shows that its disk is faster. Here no follower has the batch, so the timeout is longer.
- **Tried:** in 205bf41, heartbeats said whether a follower had the next segment, and the leader then stepped down after 1 s. That passed the test below. But a spare segment does not show a faster disk, because the leader paces its own fill. With syncs of 150 to 250 ms on all three members, a model tester saw an election every 20 s, each with 6 to 12 s without a commit. That is worse than one late failover, so I undid it. Left to try: count the allocator's completed writes, which would tell a stall from a slow fill.
- **Test:** `crates/xalog-simulation/src/group/directed_tests.rs`, `leader_whose_segment_allocation_stalls_is_replaced_within_two_seconds`, which is expected to fail. It measures simulated time.
