# The leader's restart with SIGTERM stops the store if one follower's disk has stalled

Status: open
Rank: 3
Scripts: shutdowns/handover-beside-stalled-voter-stops-store

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage; nothing is lost. No regression: 0.3.0 and 4b6e54d2 have it too.

**Promise:** docs/replication.md lets a survivor restart with SIGTERM beside a failed voter, whether that has ended or is silent. It does not mention a voter that answers but cannot write. `--safe-to-stop` does exit with 5 here.

**Trigger:** C's volume is frozen, and its process answers heartbeats. The store serves. Leader A gets SIGTERM, and restarts.

**Expected:** the store serves once A is back, as after B's restart (`--control`).
**Got:** A hands over to B, and is never admitted. No put succeeds until the volume is thawed 15 s later. `xalog members` shows A and C as `catching_up`, without an error.

**Runs:** 2 of 2; control 0 of 2; 0.3.0 1 of 1. `checker/schedules frozen-leader-restart` gave 2 of 2, and 1 of 1 each on 0.3.0 and 4b6e54d2.

**Cause:** C cannot store B's epoch, so `has_own_view` fails and it is no witness. `lacks_restart_witnesses` counts it because it is responsive, and only a silent voter is demoted.

**Suggested fix:** for a shutdown, treat a voter whose syncs have stalled for 3 s like a silent one. At least name the missing witness in `xalog members`.

**Test:** [`reproductions/shutdowns/handover-beside-stalled-voter-stops-store`](../../reproductions/shutdowns/handover-beside-stalled-voter-stops-store/run), which is expected to fail.
