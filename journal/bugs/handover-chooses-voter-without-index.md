# A handover chose a voter whose index had not arrived

Status: fixed
Scripts: histories/handover-chooses-voter-without-index

- **Found by:** a model tester, on real processes. Release 0.3.0 has it too.
- **Symptom:** After a safe stop of the leader, the successor rebuilt its index from the whole log, although the other follower had one.
- **Cause:** A missing index only lowered a priority to 0, which is the default.
- **Fix:** [The ranks of successors](handover-chooses-full-voter.md) put such a voter below a ready one.
- **Test:** `a_leader_that_stops_does_not_choose_a_follower_whose_index_has_not_arrived` in `crates/xalog-simulation/tests/simulation/followers/space.rs`.
