# After an operator has decided a foreign vote, recovery applies that to the coordinator's branch

Status: fixed
Scripts: owners/heuristic-foreign-vote-splits-booking

- **Found by:** a model tester, on real processes. The model that fixed it found the variant with a commit, by reading.
- **Symptom:** An operator rolled back inventory's vote under billing's XID. `xalog resolve` then rolled back billing's branch, whose sibling had committed. An operator's commit of such a vote likewise committed a two-phase booking.
- **Cause:** `Recover` listed no owner for a heuristic decision, and an empty owner matches any. For a two-phase transaction, recovery checked the owner of a commit only if it was not heuristic.
- **Fix:** `HeuristicBranch` has `owner`. Recovery checks the owner of every heuristic decision, and delivers a one-sync decision with the vote's context too.
- **Cost:** One field in the protocol. Nodes of 0.3.0 omit it, and check no owner anyway.
- **Tests:** `rollback_of_a_foreign_heuristic_branch_does_not_reach_the_own_vote` and `operators_commit_of_a_foreign_branch_decides_no_unmarked_booking` in `crates/xalog/tests/end_to_end/tls/access_rules/owners/recovery.rs`.
