# A group elected no leader if a value that a start reads was damaged on two of three voters

Status: fixed
Scripts: syncs/damaged-majority-elects-no-leader

- **Found by:** a model tester, on real processes. 0.3.0 has it too.
- **Symptom:** One byte of a heuristic decision's reason, or of a held counter without `index/`, is damaged on two voters, and all three restart. In 8 of 12 starts one damaged member won every election, up to 9 times a second, and no member served. Nothing was lost.
- **Cause:** The winner learned that the third member has the batch, discarded the bytes, and stepped down. It then caught up from the other damaged voter, counted as repaired, and won again.
- **Fix:** The winner writes the batch that a member sends, and opens its engine again (`group/lifecycle/start_repair.rs`). That applies to any damage of a segment at which a start fails, not only to values. It takes only [a batch that it can identify](distinct-damage-blocks-start.md), writes each location once, and leaves a truncated file to a file transfer. If that repairs nothing, it steps down as before.
- **Cost:** A rebuild of the index starts again for each damaged segment. A member that answers heartbeats but no read delays the step-down by up to 6 s.
- **Test:** In `crates/xalog-simulation/src/group/directed_tests/damage.rs`, `a_group_serves_with_damaged_details_of_a_heuristic_decision_and_prefers_an_intact_copy` and `a_group_decides_the_holder_of_a_damaged_counter_and_prefers_an_intact_copy` now have one, two and three damaged copies, and prefer each member in turn. The tester's script passes.
