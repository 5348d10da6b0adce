# One crash of the leader during a replacement stops the group

Status: fixed
Scripts: mirrors8/leader-crash-during-replacement-blocks-election (the rest of K33)

- **Found by:** a model tester, on real processes. The build before the [fix of K33](k33-restart-during-replacement.md) has it too.
- **Symptom:** the leader is killed after the retained follower has stored the new membership, and before the new member has. It restarts on its intact disk, but nothing is served until `admit-member --accept-data-loss-risk` on it. The window is about one write of `log/replica`. Nothing is lost.
- **Cause:** the new member abstains until it has joined, the removed one is no voter of the new membership, and the restarted leader is not admitted. Only a leader sent the membership to the new member.
- **Fix:** a candidate lets the new member join with its vote, once the previous members can elect nobody. The retained follower shows that if it received the change while it was admitted (`VOTING_WITNESS`) and had voted for no successor of its author (`UNBROKEN_PROMISE`). It remembers that in memory only. Otherwise [the removed member must vote too](power-loss-during-replacement-blocks-election.md). The protocol has two more fields, and the disk format none.
- **Wrong guess:** that any admitted voter except the change's author is a witness. Spin refuted it, but only with three epochs. A alone stores {A, B, D}. B votes for C, which is then elected again by A and commits with it. A is rolled back. B, which is still admitted and has heard nothing since its vote, stores A's change, and wins with A and D.
- **Test:** `crates/xalog-simulation/src/group/directed_tests/replacement.rs`, `group_recovers_from_a_crash_of_its_leader_during_a_replacement`, `group_recovers_from_a_crash_of_its_leader_without_the_removed_member` and `admitted_follower_that_has_voted_for_a_successor_is_no_witness`.
