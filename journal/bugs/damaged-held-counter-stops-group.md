# A group never serves again if a rebuild finds a held counter damaged on every copy

Status: fixed
Scripts: record/damaged-held-counter-stops-group

- **Found by:** a model tester, on real processes.
- **Symptom:** A branch in doubt held a counter whose value was damaged on every member, and the index was deleted. Each winner's rebuild failed, and nobody served again.
- **Cause and fix:** As for [a heuristic decision](damaged-heuristic-value-stops-group.md). The holder can then be decided, and only that key gets `DATA_CORRUPTED`.
- **One difference:** The holder's commit makes the damage permanent. So the winner goes on only once every other member has answered that it lacks the batch, and logs each one that has not.
- **Cost:** A second rebuild for each such batch. While a member that may have the only intact copy is down, the group has no leader.
- **Test:** `a_group_decides_the_holder_of_a_damaged_counter_and_prefers_an_intact_copy` in `xalog-simulation/src/group/directed_tests/damage.rs`.
