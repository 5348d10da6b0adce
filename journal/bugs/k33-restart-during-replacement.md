# A group needed the operator after a restart during a replacement

Status: fixed
Scripts: none (K33)

- **Found by:** the simulation before 0.2.0.
- **Symptom:** the retained follower restarts after the leader has stored the membership of a `replace-member`, and before that follower has. All three run, but nothing is served until `admit-member --accept-data-loss-risk`, although a group is to survive one failed member. Nothing is lost.
- **Cause:** the new member may join only after an admitted follower has stored the membership (`JOIN_WITNESS`), and the restarted follower is admitted only after the new member has stored it (`READMISSION_WITNESS`). Each waits for the other, as [after a lost disk](empty-member-blocks-election.md).
- **Fix:** the removed follower is a witness too. The leader already tells it of its removal. Once the process that was admitted has stored the new membership, and still has the leader's epoch, the previous members can elect nobody, and the new member joins. `failover.pml` has this step, and no violation within any of its bounds. If both followers have restarted, they witness together, with the same promise at one time.
- **Test:** `crates/xalog-simulation/src/group/directed_tests.rs`, `group_recovers_from_a_restart_during_a_replacement`, and `crates/xalog-simulation/src/group/directed_tests/replacement.rs`, `group_recovers_from_a_crash_of_any_two_members_during_a_replacement` and `removed_member_that_has_restarted_is_no_witness`.

A restart of [the leader](leader-crash-during-replacement-blocks-election.md) or of [every member](power-loss-during-replacement-blocks-election.md) in that interval needed rules for elections. Their test found one more stop. The leader was replaced during its change, and the retained follower was rolled back. Only the removed member knew of the successor, and the old leader ignored its heartbeats. It now steps down.

The random schedules no longer use `admit-member` after a replacement in which no disk was lost. Two failures still need it, as they do without a replacement: a restart while the removed member is dead and no retained follower witnesses, and at times a disk that is lost before the new member has joined. A removed member runs on as `joining`, and the manual tells the operator to stop it.
