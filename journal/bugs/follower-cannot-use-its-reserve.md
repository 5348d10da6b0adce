# A follower can use no reserve, so a group hangs and a full member cannot vote

Status: fixed
Scripts: groups/follower-cannot-use-its-reserve (and K32)

- **Found by:** a model tester; K32 by a model's reasoning.
- **Symptom:** two former leaders ran out of space beside unused reserves of 84 MiB, before the leader refused anything. Every request hung, and no election could store a vote.
- **Cause:** a follower wrote through the plain file system.
- **Fix:** a follower's writes use its reserve, which counts as free space. The last 512 KiB are only for `log/replica` and its copy, and a member that has never led sets those aside too. Deleting the reserve of a follower was rejected: every member starts as one, so a leader that restarts on a full volume would lose it. The leader also [refuses values by its followers' space](k34-full-mirror-stops-store.md).
- **Test:** `crates/xalog-simulation/src/group/directed_tests.rs`: `former_leader_follows_with_the_space_of_its_reserve` and `member_with_a_full_volume_votes`.
