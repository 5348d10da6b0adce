# A full voter that runs 0.3.0 can win an election

Status: open
Rank: 4
Scripts: none

- **Found by:** a model tester, as a lead. A model reproduced it on the control plane's test cluster, with a member that ignores the fields which 0.3.0 lacks. A group of only 0.3.0 has it too.
- **Symptom:** After the leader's crash, new values get `STORAGE_FULL` until the winner hands over for its full volume, which takes at least 5 s. Nothing is lost.
- **Cause:** Each candidate ranks itself, and 0.3.0 does not read [the leader's list of full members](handover-chooses-full-voter.md).
- **Tried:** An upgraded member ranked the others by its own copy of that list. Both then took themselves for the best candidate, and one run had no leader after 2 s. Refusing that vote was not tried: the full voter may be the only possible leader, and it still serves reads and decisions.
- **Test:** `a_full_voter_of_release_0_3_0_does_not_win_an_election` in `crates/xalog-replication/src/control/tests/leader_choice.rs`, which is expected to fail.
