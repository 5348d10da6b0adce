# `--safe-to-stop` counted a voter whose volume was full

Status: fixed
Scripts: histories/safe-to-stop-counts-full-voter

- **Found by:** a model tester, on real processes. Release 0.3.0 has it too.
- **Symptom:** After the stop of the other follower, every put got `STORAGE_FULL`.
- **Cause:** The check asked only whether the others could commit, and a full voter's probe succeeds in the space that it keeps for votes.
- **Fix:** A member is not safe to stop if the voters with space for values are a write quorum with it, and none without it. The reason names the full voters. A store that refuses values already can still be restarted on larger volumes.
- **Cost:** A voter counts as full once it could not admit values as the leader, which is somewhat earlier than as a follower. A leader of 0.3.0 announces no full members.
- **Test:** `a_follower_is_not_safe_to_stop_while_the_other_is_full` in `crates/xalog-simulation/tests/simulation/followers/space.rs`, and `a_member_is_not_safe_to_stop_if_new_values_need_its_space` in `crates/xalog-replication/src/control/tests.rs`.
