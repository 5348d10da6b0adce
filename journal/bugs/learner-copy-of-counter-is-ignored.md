# A sole voter lost a damaged held counter for good although its learner had it intact

Status: fixed
Scripts: syncs/learner-copy-of-counter-is-ignored

- **Found by:** a model tester, on real processes. 0.3.0 has it too.
- **Symptom:** A branch in doubt holds a counter whose value is damaged only on the sole voter, which restarts without `index/`. It started without the value, and the branch's commit made `DATA_CORRUPTED` permanent.
- **Cause:** The start asked other members only if its write quorum needed followers.
- **Fix:** It asks whenever the membership has another member, and [writes the batch](damaged-majority-elects-no-leader.md). A sole voter has no successor, so it waits, and asks again every 2 s, while a learner may have the counter. It does not wait for a heuristic decision's reason, which a later repair restores.
- **What failed:** An empty directory at the learner's address did not end that wait, because it promises an epoch only after the leader serves. Its heartbeat now counts as the answer that it has no copy.
- **Cost:** With this damage, a sole voter does not serve while its learner is down.
- **Test:** In `crates/xalog-simulation/src/group/directed_tests/damage.rs`, `a_group_decides_the_holder_of_a_damaged_counter_and_prefers_an_intact_copy` and `a_sole_voter_with_a_damaged_counter_waits_until_its_learner_answers_or_is_empty`. The tester's script passes.
