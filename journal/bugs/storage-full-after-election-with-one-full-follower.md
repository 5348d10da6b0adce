# A new leader refuses values although it lists enough counting followers with space

Status: open
Scripts: none

- **Found by:** the group simulation, in one of 3,107 seeds.
- **Symptom:** of four voters, one follower is full, and the leader is isolated. The successor answers `STORAGE_FULL` ("the volume of every mirror is nearly full") 87 ms after it began to serve. The simulation accepts that only if fewer than two followers count and have space. The refusal is retryable.
- **Cause:** not established. Only one follower was both reachable and had space, so the refusal may be right, and the member list, or the check that reads it, wrong about the isolated voter.
- **Test:** `xalog-simulation --group --trace 1724`, on be0f726b with b2193e06 cherry-picked. Later commits change the schedule, and the seed passes. The check is `may_lack_space` in `crates/xalog-simulation/src/group/justification.rs`.
