# A leader is safe to stop although no follower has an index yet

Status: open
Rank: 4
Scripts: none

- **Found by:** a failed test, in which the successor in a group that was 1.3 s old rebuilt its index. See [the changed tests](../changed-tests.md). That run was not reproduced.
- **Symptom:** The successor reads its whole log before it serves. Nothing is lost.
- **Cause:** A follower counts before it has received a checkpoint.
- **Fixed:** [A successor with an index is preferred](handover-chooses-voter-without-index.md). In simulation, a handover directly after a new store's first requested checkpoint rebuilds nothing: `successor_rebuilds_no_index_directly_after_the_first_checkpoint`.
- **What remains:** If no follower has one, `--safe-to-stop` still passes. Not built: an objection, which would block the rolling restart of a leader that cannot send its index, and so needs an exception.
- **Test:** `a_leader_is_not_safe_to_stop_while_no_follower_has_an_index` in `crates/xalog-simulation/tests/simulation/followers/space.rs`, which is expected to fail.
