# One crash of the leader during a replacement stops the group

Status: fixed
Scripts: mirrors8/leader-crash-during-replacement-blocks-election (the rest of K33)

- **Found by:** a model tester, on real processes. The build before the [fix of K33](k33-restart-during-replacement.md) has it too.
- **Symptom:** the leader is killed after the retained follower has stored the new membership, and before the new member has. It restarts on its intact disk, but nothing is served until `admit-member --accept-data-loss-risk` on it. The window is about one write of `log/replica`. Nothing is lost.
- **Cause:** the new member abstains until it has joined, the removed one is no voter of the new membership, and the restarted leader is not admitted. Only a leader sends the membership to the new member.
- **Tried:** in f21de63, a candidate let the new member join with its vote once the previous members could elect nobody. The retained follower showed that if it had received the change while it was admitted, and had voted for no successor of its author. That passed Spin, 120,000 simulated schedules and this bug's script, but [lost acknowledged commits](elected-version-lets-new-member-join.md) on real processes, and was undone. Left to try: the same without the shortcut for an elected membership, under a model with five epochs.
- **Wrong guess:** that any admitted voter except the change's author is a witness. Spin refuted it, but only with three epochs. A alone stores {A, B, D}. B votes for C, which is then elected again by A and commits with it. A is rolled back. B, which is still admitted and has heard nothing since its vote, stores A's change, and wins with A and D.
- **Test:** `crates/xalog-simulation/src/group/directed_tests.rs`, `group_recovers_from_a_crash_of_its_leader_during_a_replacement`, which was an expected failure until the fix.

## The fix

[The new control plane](../control-plane.md) lists the new directory as a learner first, and swaps it for the old member through a joint membership, which any leader finishes. The rules that waited for each other, and the tests named above, are gone.

- **Tests:** `replacement_resumes_after_any_crash` in `crates/xalog-simulation/src/group/directed_tests/changes.rs`, `a_replacement_resumes_after_any_crash_at_any_time` in `crates/xalog-replication/src/control/tests.rs`, and `a_replacement_resumes_after_a_crash_of_every_member` in `crates/xalog/tests/replication/membership.rs`.
