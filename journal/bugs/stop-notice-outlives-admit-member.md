# After `admit-member`, a former leader admitted an old disk by its stop notice, and commits were lost

Status: fixed
Scripts: quorum/stop-notice-outlives-admit-member

- **Found by:** a model tester, in the first fix of [the demotion of paused voters](pause-then-loss-stops-group.md). No release had it.
- **Symptom:** B stops with SIGTERM, and leader A goes silent. The operator admits B, and B and C commit. B returns on an image from the time of its stop, and A resumes. A and B serve, and overwrite C's commits and prepared branches.
- **Cause:** a stop notice replaced a witness, on the assumption that only its leader could admit the member. `admit-member` does too, and the model lacked that command.
- **Fix:** stop notices are gone, so every readmission needs its witnesses. A stopping member instead [waits for the demotion](../demotion.md#a-demotion-before-a-shutdown) of a silent voter.
- **Options that lost:** storing the notice, so that `admit-member` refuses, leaves no remedy if that leader is gone for good. It also kept five other bugs.
- **Cost:** SIGTERM beside a silent voter takes up to 5 s longer, and [ends that voter's failover](shutdown-demotes-silent-voter.md), as in 0.3.0.
- **Tests:** `a_former_leader_admits_no_old_disk_of_a_stopped_member_that_the_operator_has_admitted_since` in `crates/xalog-replication/src/control/tests/silent_members.rs`. `group.pml` has the command, and refutes the notice as the removal of `SHUTDOWN_WITNESS`.
- **Changed tests:** two tests and two planted bugs of the notice's own rules went with it. The half of `a_voter_that_returns_from_silence_stands_in_for_a_lost_or_stopped_member` with a stopped member is now the expected failure of that cost.
