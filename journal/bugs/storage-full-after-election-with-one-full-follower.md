# A new leader refuses values although it lists enough counting followers with space

Status: fixed
Scripts: none

- **Found by:** the group simulation, in one of 3,107 seeds.
- **Symptom:** of four voters, one follower is full, and the leader is isolated. The successor answers `STORAGE_FULL` ("the volume of every mirror is nearly full") 87 ms after it began to serve. The simulation accepts that only if fewer than two followers count and have space. The refusal is retryable.
- **Cause:** the refusal was wrong: all three followers had space by then. Before it served, the successor had only two reports, one from the full follower, so it forbade spare segments and the allocator set `is_out_of_space`. The third report lifted the limit, but the flag stayed until the allocator's next attempt, 100 ms later. Other requests wait that out; this one had `remaining_time_ms = 0`. The earlier guess, that the member list was wrong, was itself wrong.
- **Fix:** `limit_spare_segments` clears the flag and wakes the allocator when it lifts the limit.
- **Test:** `a_lifted_limit_on_spare_segments_ends_the_lack_of_space_at_once` in `crates/xalog-simulation/tests/simulation/followers/space.rs`. `xalog-simulation --group --trace 1724` fails on be0f726b with b2193e06 cherry-picked, and passes with only this fix added.
