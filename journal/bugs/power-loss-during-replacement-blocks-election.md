# A group needs the operator if every member stops during a replacement

Status: fixed
Scripts: mirrors8/power-loss-during-replacement-blocks-election (the rest of K33)

- **Found by:** a model tester, on real processes.
- **Symptom:** all members are killed after only the leader has stored the new membership. All four stay `joining` on intact disks until `admit-member` has run on two of them. Nothing is lost.
- **Cause:** after a restart of all, an election needs all three votes. The old leader refuses the previous membership (`VERSION_CHECK`), and the new member abstains until it has joined (`EMPTY_ABSTENTION`). [The removed member witnesses](k33-restart-during-replacement.md) only for a leader that is still running.
- **Tried:** in f21de63, a candidate with the new membership also asked the removed member for its vote, since three promises at one time are a quorum of the previous membership. A second replacement had to wait until the retained follower had stored the first. It was undone with [the rule that lost commits](elected-version-lets-new-member-join.md). An election in the previous membership lost earlier: the old leader would have to store both, and it would not help once a follower has the new one.
- **Test:** `crates/xalog-simulation/src/group/directed_tests.rs`, `group_recovers_from_a_crash_of_every_member_during_a_replacement`, which was an expected failure until the fix.

## The fix

[The new control plane](../control-plane.md) lists the new directory as a learner first, and swaps it for the old member through a joint membership, which any leader finishes. The rules that waited for each other, and the tests named above, are gone.

- **Tests:** `replacement_resumes_after_any_crash` in `crates/xalog-simulation/src/group/directed_tests/changes.rs`, `a_replacement_resumes_after_any_crash_at_any_time` in `crates/xalog-replication/src/control/tests.rs`, and `a_replacement_resumes_after_a_crash_of_every_member` in `crates/xalog/tests/replication/membership.rs`.
