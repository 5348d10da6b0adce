# A survivor of 0.3.0 could not restart beside a silent voter

Status: fixed
Scripts: quorum/old-survivor-has-no-stop-notice

- **Found by:** a model tester, in the first fix of [the demotion of paused voters](pause-then-loss-stops-group.md). No release had it.
- **Symptom:** during an upgrade, a voter is silent, and a follower of 0.3.0 restarts with SIGTERM. Nothing is served until `admit-member`.
- **Cause:** the leader did not demote the silent voter, and 0.3.0 announces no shutdown.
- **Fix:** a voter of 0.3.0 counts as one that [is stopping](../demotion.md#a-demotion-before-a-shutdown).
- **Cost:** a group of three demotes a silent voter, as 0.3.0 does, while another voter has that release.
- **Test:** `a_survivor_that_announces_no_shutdown_restarts_beside_a_silent_voter` in `crates/xalog-replication/src/control/tests/silent_members.rs`.
