# A second SIGTERM during a catch-up stopped the store beside a silent voter

Status: fixed
Scripts: quorum/second-restart-has-no-stop-notice

- **Found by:** a model tester, in the first fix of [the demotion of paused voters](pause-then-loss-stops-group.md). No release had it.
- **Symptom:** a survivor restarts again while it is `joining`. Nothing is served until `admit-member`.
- **Cause:** the first restart had used up the stop notice, and an unadmitted process could give none.
- **Fix:** [a demotion before the shutdown](../demotion.md#a-demotion-before-a-shutdown) has replaced the stop notice.
- **Test:** `a_survivor_stops_again_during_its_catch_up_beside_a_silent_voter` in `crates/xalog-replication/src/control/tests/silent_members.rs`.
