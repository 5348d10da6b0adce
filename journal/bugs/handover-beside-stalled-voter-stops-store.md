# The leader's restart with SIGTERM stopped the store if one follower's disk had stalled

Status: fixed
Scripts: shutdowns/handover-beside-stalled-voter-stops-store

- **Found by:** a model tester, on real processes.
- **Symptom:** The former leader was not admitted until the volume was thawed. 0.3.0 has it too.
- **Cause:** The stalled voter could not store the successor's epoch, and so was no witness. It answered heartbeats, so the shutdown counted it as one.
- **Fix:** A follower announces that a write has blocked its log for 2 s. It is then no witness for a shutdown, which waits for its demotion as for a silent voter's. Nothing but an announced shutdown demotes it, and it returns once its log does.
- **Replaced:** That missed a stall which no write had shown yet. [A stalled voter is now a witness](shutdown-beside-unnoticed-stall-stops-store.md), and is demoted only [beside a voter of 0.3.0](stalled-voter-stops-mixed-group.md).
- **Test:** `a_leader_restarts_after_a_shutdown_beside_a_voter_with_a_stalled_disk` in `crates/xalog-replication/src/control/tests/silent_members.rs`, which failed without the fix.
