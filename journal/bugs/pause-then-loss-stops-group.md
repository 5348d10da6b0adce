# A group of three stops after one lost machine, if another member was paused before

Status: fixed
Scripts: known/known-h4-pause-then-loss-stops-group

- **Found by:** a model that measured demotion, which recorded it as a cost, and then a model tester.
- **Symptom:** a follower is paused for more than 3 s, and the leader is lost. The two running members serve nothing until a forced removal.
- **Cause:** the leader demoted any silent voter, and only a leader could promote it again.
- **Fix:** it [demotes only with evidence](../demotion.md#only-with-evidence) that the voter has lost its admission. A [rejecting firewall](rejecting-firewall-demotes-running-voter.md) and [another voter's shutdown](shutdown-demotes-silent-voter.md) still cause a demotion.
- **Options that lost:** counting the demoted member's vote loses commits to one old disk, as Spin showed. A stop notice [lost commits](stop-notice-outlives-admit-member.md).
- **Cost:** a crash of a survivor beside a silent machine waits for that machine or for `admit-member`, as in format 3, which is [an open bug](crash-beside-silent-voter-stops-group.md). A member behind a proxy that accepts connections is demoted only after its SIGTERM.
- **Tests:** `crates/xalog-replication/src/control/tests/silent_members.rs`; `paused_voter_stands_in_for_a_member_that_is_lost_during_the_pause` and `survivors_stop_and_start_in_turn_beside_a_dead_process_or_a_silent_machine` in the simulation's `directed_tests/availability.rs`; `a_follower_that_was_paused_stands_in_for_a_lost_leader` in `crates/xalog/tests/replication/membership.rs`.
- **Changed tests:** the simulated networks and the proxies of `recordcheck` now refuse a connection to a stopped process, as a host does. Most random schedules also reject the connections over a cut link, so that they still demote running members.
