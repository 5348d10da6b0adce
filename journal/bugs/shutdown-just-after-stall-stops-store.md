# The leader's restart with SIGTERM stops the store if a follower's disk stalls at about the same time

Status: fixed
Scripts: none

- **Found by:** the model that worked on [the bug for an idle store](shutdown-beside-unnoticed-stall-stops-store.md), by reading.
- **Symptom:** If the disk stalls less than 2 s before the shutdown, or during it, the former leader is not admitted until that disk recovers. `--safe-to-stop` has the same window.
- **Cause:** A write within the last 2 s counts as evidence. The stalled voter cannot store the successor's epoch, and so is no witness.
- **Tried:** Demoting a voter whose append has blocked for 2 s, which left this window. A disk can stall after any evidence.
- **Fix:** [A stalled voter is a witness](shutdown-beside-unnoticed-stall-stops-store.md), so the time of the stall no longer matters.
- **Test:** `a_leader_restarts_after_a_shutdown_just_after_the_disk_of_a_voter_has_stalled` in `crates/xalog-replication/src/control/tests/silent_members.rs`, which failed without the fix.
