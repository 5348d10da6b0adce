# A group needed the operator after a restart during a replacement

Status: fixed
Scripts: none (K33)

- **Found by:** the simulation before 0.2.0.
- **Symptom:** the retained follower restarts after the leader has stored the membership of a `replace-member`, and before that follower has. All three run, but nothing is served until `admit-member --accept-data-loss-risk`, although a group is to survive one failed member. Nothing is lost.
- **Cause:** the new member may join only after an admitted follower has stored the membership (`JOIN_WITNESS`), and the restarted follower is admitted only after the new member has stored it (`READMISSION_WITNESS`). Each waits for the other, as [after a lost disk](empty-member-blocks-election.md).
- **Fix:** the removed follower is a witness too. The leader already tells it of its removal. Once the process that was admitted has stored the new membership, and still has the leader's epoch, the previous members can elect nobody, and the new member joins. `failover.pml` has this step, and no violation within any of its bounds. It found none without the condition of admission either, within one restart, but that condition costs nothing unless both followers restart.
- **Test:** `crates/xalog-simulation/src/group/directed_tests.rs`, `group_recovers_from_a_restart_during_a_replacement` and `removed_member_that_has_restarted_is_no_witness`.

A restart of [the leader](leader-crash-during-replacement-blocks-election.md) or of [every member](power-loss-during-replacement-blocks-election.md) in that interval remained open until the new control plane; `group_recovers_from_a_crash_of_its_leader_during_a_replacement` and `group_recovers_from_a_crash_of_every_member_during_a_replacement` were expected to fail. If the removed member is dead, the restart is a second failure, and needs `admit-member` as it does without a replacement. A disk that is lost during a replacement can also stop the group, which the random schedules accept. A removed member runs on as `joining`, and the manual tells the operator to stop it.

f21de63 fixed the restarts that remain, and [was undone](elected-version-lets-new-member-join.md). `election_does_not_let_the_new_member_join` in `directed_tests/replacement.rs` runs the schedule in which it lost commits.

A model tester also showed (groups13/leader-lost-before-join-has-no-remedy) that the group stops if the leader is lost for good after the retained follower has stored the new membership, and that `admit-member` is then refused on the members that are `joining`. 0.2.0 does the same. The group still does not recover by itself, but the refusal now names a procedure that starts a new group from the retained follower. That follower has every commit: `RETAINED_LOG` gives it those before the change, and it alone confirms those after. `retained_follower_starts_a_new_group_with_every_commit_after_the_leader_is_lost` in the same file follows the procedure. On real processes, with a proxy that withheld the membership from the new member, both of its rows served the commits from before and after the change.

## The fix

[The new control plane](../control-plane.md) lists the new directory as a learner first, and swaps it for the old member through a joint membership, which any leader finishes. The rules that waited for each other, and the tests named above, are gone.

- **Tests:** `replacement_resumes_after_any_crash` in `crates/xalog-simulation/src/group/directed_tests/changes.rs`, `a_replacement_resumes_after_any_crash_at_any_time` in `crates/xalog-replication/src/control/tests.rs`, and `a_replacement_resumes_after_a_crash_of_every_member` in `crates/xalog/tests/replication/membership.rs`. `a_replacement_ends_without_a_leader_that_is_lost_at_any_time`, beside the second, covers the last case.
