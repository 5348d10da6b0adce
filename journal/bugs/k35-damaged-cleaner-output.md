# A sole voter does not repair a damaged cleaner output that its learner does not have yet

Status: open, in part
Rank: 3
Scripts: mirrors/known-k35-damaged-cleaner-output (K35)

- **Found by:** reasoning before 0.2.0; a model tester then showed it on real processes.
- **Symptom:** a new sealed segment is damaged in the second before a snapshot sends it. Its values give `DATA_CORRUPTED` until the operator moves the segment out and restarts the node, which restores every row.
- **Cause:** a repair asks for the same location, but the mirror has those values only in the segments that were cleaned.
- **Fix, for a group:** the leader [transfers the leadership](damage-in-segment-that-others-cleaned.md) to a follower that still has the cleaned segments, [also with two voters](leader-of-two-keeps-damaged-segment.md).
- **Still open:** A sole voter has no successor, although its learner has the cleaned segments. The attempt below applies to it. Until the leader can send the output, its learner gets no checkpoint.
- **Tried, for mirrors:** I automated the runbook's procedure: after a failed repair of a sealed segment, the node fails its log, and opens again with that segment marked as damaged. In the simulation that restored every row. But when the mirror's copy was damaged too, each read of the value stopped the node, and the next start failed with `of mirror 0 is damaged`, three times in three. One unreadable value then became an outage that any client could repeat, so I did not keep it. A repair without a restart would have to rebuild the batch from the mirror's cleaned segments, and the node keeps no map from the output to them.
- **Damage before the swap:** a tester's fault, which overwrites a block of each new output, once made a leader exit with `record metadata differs from what the cleaner has just written`. That is intended: the cleaned segments are still listed, and the restart discards an output that no checkpoint knows. Carrying on would keep a damaged segment that no repair can replace. `damage_to_an_output_before_its_swap_stops_the_node_and_loses_nothing`, in `crates/xalog-engine/tests/engine/read_errors.rs`, checks it.
- **Test:** In `crates/xalog-simulation/src/group/directed_tests/damage.rs`, `a_sole_voter_serves_the_rows_of_a_damaged_cleaner_output_from_its_learner`, which is expected to fail. Its neighbours check two and three voters.
