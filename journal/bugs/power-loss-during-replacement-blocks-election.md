# A group needs the operator if every member stops during a replacement

Status: fixed
Scripts: mirrors8/power-loss-during-replacement-blocks-election (the rest of K33)

- **Found by:** a model tester, on real processes.
- **Symptom:** all members are killed after only the leader has stored the new membership. All four stay `joining` on intact disks until `admit-member` has run on two of them. Nothing is lost.
- **Cause:** after a restart of all, an election needs all three votes. The old leader refuses the previous membership (`VERSION_CHECK`), and the new member abstains until it has joined (`EMPTY_ABSTENTION`). [The removed member witnessed](k33-restart-during-replacement.md) only for a leader that was still running.
- **Fix:** a candidate with the new membership also asks the removed member for its vote. Three promises at one time are a quorum of the previous membership (`PREVIOUS_MEMBERS`), so the new member then joins with its vote. A membership that an election has renewed needs no such vote. The candidate sends heartbeats to the removed member, so that it starts no election without it.
- **Cost:** a membership names only its own removed member. So a second replacement now waits until the retained follower has stored the first (`RETAINED_VERSION`). Without that, Spin lets a new member that never joined vote in place of the follower that knows a successor.
- **Option that lost:** an election in the previous membership. The old leader would have had to store both, and it would not help once a follower has the new one.
- **Test:** `crates/xalog-simulation/src/group/directed_tests/replacement.rs`, `group_recovers_from_a_crash_of_every_member_during_a_replacement`, `new_member_does_not_join_a_replaced_leader_and_a_follower_on_an_old_disk` and `second_replacement_waits_until_the_retained_follower_has_stored_the_first`.
