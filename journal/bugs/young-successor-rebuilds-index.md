# A leader was safe to stop although no follower had an index yet

Status: fixed
Scripts: none

- **Found by:** a failed test, in which the successor in a group that was 1.3 s old rebuilt its index. See [the changed tests](../changed-tests.md). That run was not reproduced.
- **Symptom:** The successor read its whole log before it served. Nothing was lost.
- **Cause:** A follower counts before it has received a checkpoint.
- **Fix:** [A successor with an index is preferred](handover-chooses-voter-without-index.md), and a leader is not safe to stop until a voter has installed one of its checkpoints. If the file transfers to all voters fail, it does not object: waiting would not help, and would block the restart of a leader that cannot send its index.
- **Cost:** After each election, the leader is safe to stop only after its first file transfer, even if the followers have an older index.
- **Test:** In `crates/xalog-simulation/tests/simulation/followers/space.rs`, `a_leader_is_not_safe_to_stop_while_no_follower_has_an_index`, which failed without the fix, and `a_leader_is_safe_to_stop_if_no_follower_can_store_an_index`. Also `successor_rebuilds_no_index_directly_after_the_first_checkpoint`.
