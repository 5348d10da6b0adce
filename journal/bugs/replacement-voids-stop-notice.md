# A restart during the replacement of a silent voter stopped the store

Status: fixed
Scripts: quorum/replacement-voids-stop-notice

- **Found by:** a model tester, in the first fix of [the demotion of paused voters](pause-then-loss-stops-group.md). No release had it.
- **Symptom:** a survivor is stopped with SIGTERM while the new member's copy ends. Nothing is served after its return, until `admit-member`.
- **Cause:** each new version of the membership voided the stop notice.
- **Fix:** [a demotion before the shutdown](../demotion.md#a-demotion-before-a-shutdown) has replaced the stop notice.
- **Test:** `a_survivor_restarts_during_the_replacement_of_a_silent_voter` in `crates/xalog-replication/src/control/tests/silent_members.rs`.
