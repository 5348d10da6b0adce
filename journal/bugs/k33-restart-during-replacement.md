# A group needs the operator after a restart during a replacement

Status: open
Scripts: none (K33)

- **Found by:** the simulation before 0.2.0.
- **Symptom:** the retained follower restarts after the leader has stored the membership of a `replace-member`, and before that follower has. All three run, but nothing is served until `admit-member --accept-data-loss-risk`, although a group is to survive one failed member. Nothing is lost.
- **Cause:** the new member may join only after an admitted follower has stored the membership (`JOIN_WITNESS`), and the restarted follower is admitted only after the new member has stored it (`READMISSION_WITNESS`). Each waits for the other, as [after a lost disk](empty-member-blocks-election.md).
- **Tried:** no code. Both rules are needed for safety. Letting the removed member witness would be a new rule, which needs a check in `failover.pml` first.
- **Test:** `crates/xalog-simulation/src/group/directed_tests.rs`, `group_recovers_from_a_restart_during_a_replacement`, which is expected to fail.

K33 also says that a disk lost during a replacement can stop the group, which the random schedules accept, and that a removed member runs on as `joining`. The manual tells the operator to stop that member. Neither has a test here.
