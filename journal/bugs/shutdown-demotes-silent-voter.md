# After a survivor's shutdown, a silent voter cannot stand in for a lost member

Status: open
Rank: 3
Scripts: none

- **Found by:** the model that [removed stop notices](stop-notice-outlives-admit-member.md). It is what remains of [a bug of 0.3.0](pause-then-loss-stops-group.md).
- **Symptom:** one of three voters is paused or cut off for more than 3 s, and another gets SIGTERM meanwhile. If that one stays down, or a survivor is lost before the silent voter returns, the two running members serve nothing until a forced removal. Nothing is lost.
- **Cause:** the leader [demotes the silent voter](../demotion.md#a-demotion-before-a-shutdown), because the stopping member could not return otherwise.
- **Tried:** a stop notice served in both cases, but lost commits after `admit-member`, and stopped the store in five other schedules. Keeping the admission in the machine's memory [loses commits in the same way](crash-beside-silent-voter-stops-group.md). Promoting the silent voter again after the restart is not built: it does not help while the stopped member stays down, and would expose the group to that crash again.
- **Test:** `a_voter_that_returns_from_silence_stands_in_for_a_stopped_member` in `crates/xalog-replication/src/control/tests/silent_members.rs`, which is expected to fail.
