# One crash of the leader during a replacement stops the group

Status: open
Scripts: mirrors8/leader-crash-during-replacement-blocks-election (the rest of K33)

- **Found by:** a model tester, on real processes. The build before the [fix of K33](k33-restart-during-replacement.md) has it too.
- **Symptom:** the leader is killed after the retained follower has stored the new membership, and before the new member has. It restarts on its intact disk, but nothing is served until `admit-member --accept-data-loss-risk` on it. The window is about one write of `log/replica`. Nothing is lost.
- **Cause:** the new member abstains until it has joined, the removed one is no voter of the new membership, and the restarted leader is not admitted. Only a leader sends the membership to the new member.
- **Tried:** no code, for lack of time. Left to try: let the retained follower send it, since it is the `JOIN_WITNESS` if it was admitted when it stored the change. All three could then vote. `failover.pml` must check that rule first.
- **Test:** `crates/xalog-simulation/src/group/directed_tests.rs`, `group_recovers_from_a_crash_of_its_leader_during_a_replacement`, which is expected to fail.
