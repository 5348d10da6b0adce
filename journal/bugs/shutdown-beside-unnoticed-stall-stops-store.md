# The leader's restart with SIGTERM stopped an idle store if one follower's disk had stalled

Status: fixed
Scripts: none

- **Found by:** the model that fixed [the same bug under load](handover-beside-stalled-voter-stops-store.md), by reading.
- **Symptom:** The former leader was not admitted until that disk recovered.
- **Cause:** A follower announced a stall only once an append had blocked. Here its first write was the successor's epoch.
- **Fix:** A stopping leader requests [a disk probe](safe-to-stop-counts-frozen-follower.md) from the idle witnesses that it needs, and waits for it. A probe that has not succeeded after 2 s counts as a stall, so that voter is demoted.
- **Cost:** An idle leader's shutdown takes one more write and heartbeat.
- **Still open:** [A stall within 2 s before the shutdown](shutdown-just-after-stall-stops-store.md).
- **Test:** `a_leader_restarts_after_a_shutdown_beside_an_idle_voter_with_a_stalled_disk` in `crates/xalog-replication/src/control/tests/silent_members.rs`, which failed without the fix.
