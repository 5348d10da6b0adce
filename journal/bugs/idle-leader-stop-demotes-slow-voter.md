# An idle leader's SIGTERM demotes a slow but working voter, and the store stops although `--safe-to-stop` succeeded

Status: fixed
Scripts: abilities/idle-leader-stop-demotes-slow-voter

**Found by:** a model tester, on real processes.

**Severity:** outage until the leader returns; nothing is lost. **Regression** of 21332140; 0.3.0 serves.

**Trigger:** the store is idle, and each sync of C takes 600 ms. `--safe-to-stop` succeeds for leader A, which gets SIGTERM 7 s later and stays down.

**Expected:** B and C serve, as after a SIGKILL (`--control`).
**Got:** A demotes C after 2 s, and exits. The voters are A and B, so no leader is elected. Without A's return, only `--accept-split-brain-risk` helps.

**Runs:** 3 of 3, and 2 of 3 with a shorter wait before the stop; control 0 of 3; 0.3.0 0 of 3; 1dd243de 0 of 2. With syncs of 300 ms, 0 of 1.

**Cause:** `DiskProbe::is_overdue` allows 2 s for a whole `ReplicaState::write`, which replaces two files and syncs the directory. By the timings, that is about four syncs.

**Fix:** 21332140 is undone, which reopened [an outage that 0.3.0 has too](shutdown-beside-unnoticed-stall-stops-store.md). A limit of 4 s for the probe lost: the tester's script still failed, as did the test of that outage.

**Test:** `the_shutdown_of_an_idle_leader_does_not_demote_a_voter_whose_writes_take_three_seconds`, whose first form failed before the undo.
