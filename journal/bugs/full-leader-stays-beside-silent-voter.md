# A full leader of five stayed while one voter was silent or full

Status: fixed
Scripts: histories/full-leader-stays-beside-silent-voter

- **Found by:** a model tester, on real processes. It was a regression from no longer demoting silent voters.
- **Symptom:** Every put got `STORAGE_FULL` although three voters had space.
- **Cause:** The handover required that every other voter keeps up and has space.
- **Fix:** Those that do must only be a write quorum without the leader. The successor is [one of them](handover-chooses-full-voter.md).
- **Test:** `a_full_leader_of_five_transfers_its_leadership_beside_one_full_or_lagging_follower` in `crates/xalog-simulation/tests/simulation/followers/space.rs`.
