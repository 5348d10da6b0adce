# A SIGTERM during a handover stopped the store beside a silent voter

Status: fixed
Scripts: quorum/sigterm-during-handover-stops-store

- **Found by:** a model tester, in the first fix of [the demotion of paused voters](pause-then-loss-stops-group.md). No release had it.
- **Symptom:** a survivor gets SIGTERM during an election. Nothing is served after its return, until `admit-member`.
- **Cause:** it gave up its admission while no leader could receive its stop notice.
- **Fix:** [a demotion before the shutdown](../demotion.md#a-demotion-before-a-shutdown) has replaced the stop notice.
- **Test:** `a_survivor_stops_during_a_handover_beside_a_silent_voter` in `crates/xalog-replication/src/control/tests/silent_members.rs`.
