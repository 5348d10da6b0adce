# One damaged byte in a heuristic decision stops a whole group for good at its next election

Status: fixed
Scripts: record/damaged-heuristic-value-stops-group

- **Found by:** a model tester, on real processes.
- **Symptom:** The details of a heuristic decision were damaged on every member. Each winner of an election failed its start, about 150 times in a minute, and nobody served again.
- **Cause:** With followers, the start failed and expected a repair, which no member could give.
- **Fix:** After such a failure, the winner asks every other member for the value's batch. If one has it, the winner steps down as before. Otherwise it repeats the start as a single node would, and lists the decision without its details. It waits for no silent member, since a later start reads the details again.
- **Option that lost, not built:** Always accepting the damage. One damaged copy would then hide details that the others have.
- **Cost:** A second recovery for each such batch.
- **Test:** `a_group_serves_with_damaged_details_of_a_heuristic_decision_and_prefers_an_intact_copy` in `xalog-simulation/src/group/directed_tests/damage.rs`.
