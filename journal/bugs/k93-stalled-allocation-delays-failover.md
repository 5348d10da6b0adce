# A leader whose disk stalls while it allocates a segment is replaced only after 5 s

Status: fixed
Scripts: none (K93); mirrors8/slow-disks-depose-every-leader is the regression of the attempt

- **Found by:** a model reviewer before 0.2.0.
- **Symptom:** the leader's disk stalls when it needs a new head segment. Writes wait for 5 s, although the manual gives 1 s for a stalled sync and 2 s at most for a failover. Nothing is lost.
- **Cause:** during a stalled sync, a follower that has confirmed the batch shows that its disk is faster. Here no follower has the batch, so the timeout is longer.
- **Tried:** in 205bf41, heartbeats said whether a follower had the next segment, and the leader then stepped down after 1 s. That passed the test below. But a spare segment does not show a faster disk, because the leader paces its own fill. With syncs of 150 to 250 ms on all three members, a model tester saw an election every 20 s, each with 6 to 12 s without a commit. That is worse than one late failover, so I undid it.
- **Fix:** the allocator counts its attempts and its synced pieces. The leader steps down once that count has stood still for 1 s plus 20 times its last sync, or for 5 s. With syncs of 150 to 250 ms, each step may thus take 4 to 5 s, where the whole fill had 5 s. The tester's script was not repeated; `an_allocation_deposes_a_leader_only_if_a_step_takes_far_longer_than_its_syncs` has its case.
- **Test:** `crates/xalog-simulation/src/group/directed_tests.rs`, `leader_whose_segment_allocation_stalls_is_replaced_within_two_seconds`. It measures simulated time.
