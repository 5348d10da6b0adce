# Beside a slow voter, `--safe-to-stop` never succeeds on an idle store if it is asked every 5 s

Status: open
Rank: 4
Scripts: abilities/slow-voter-fails-safe-to-stop

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** a rolling restart stalls, with a wrong reason. **Rank:** 4. **Regression** of 0939009e.

**Promise:** docs/replication.md: "an idle voter makes one for the question".

**Trigger:** the store is idle, one follower's syncs take 300 ms, and a tool retries every 5 s. The manual's loop and `replace-pods` retry every second, and succeed (`--control`).

**Expected:** exit status 0. **Got:** always 5, with "too few of the other voters have completed a write to their disks".

**Runs:** 2 of 2; control 0 of 2; 0.3.0 0 of 1; 1dd243de 0 of 1.

**Cause:** `fetch_stop_objection` waits 1 s for a probe of several syncs. The finished probe counts for 2 s, and has expired at the next request.

**Suggested fix:** probe with one sync, or wait longer with `probes_disks`. At least, the manual should say to retry every second.

**Test:** [`reproductions/abilities/slow-voter-fails-safe-to-stop`](../../reproductions/abilities/slow-voter-fails-safe-to-stop/run), which is expected to fail.
