# A handover or an election chose a full voter

Status: fixed
Scripts: histories/handover-chooses-full-voter

- **Found by:** a model tester, on real processes. Release 0.3.0 has it too.
- **Symptom:** After a safe stop of the leader, every put got `STORAGE_FULL` for 8 s.
- **Cause:** A lack of space only lowered a priority to 0, which is the default.
- **Fix:** The leader announces the full members. A handover and an election rank a ready voter first, then one that lags or lacks its index, and a full one last. A handover waits up to 1 s for the ablest voter's confirmation. A follower's history no longer counts as used space in that test.
- **Cost:** A handover takes up to 1 s longer if the ablest voter has just stalled. Members of 0.3.0 compute the old ranks, so an election beside them may need a second round.
- **Test:** `a_leader_that_stops_does_not_choose_a_full_follower` in `crates/xalog-simulation/tests/simulation/followers/space.rs`, and `a_voter_without_an_index_or_space_does_not_win_an_election` in `crates/xalog-replication/src/control/tests/leader_choice.rs`.
- **What failed:** Ranking by two flags let a stalled former leader outrank followers that were as full, and win again. A full voter now has one rank, and a former leader ranks like its followers if none was ready.
