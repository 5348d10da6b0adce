# Beside a slow voter, `--safe-to-stop` never succeeds on an idle store if it is asked every 5 s

Status: fixed
Scripts: abilities/slow-voter-fails-safe-to-stop

**Found by:** a model tester, on real processes.

**Severity:** a rolling restart stalls, with a wrong reason. **Regression** of 0939009e.

**Promise:** docs/replication.md: "an idle voter makes one for the question".

**Trigger:** the store is idle, one follower's syncs take 300 ms, and a tool retries every 5 s. The manual's loop and `replace-pods` retry every second, and succeed (`--control`).

**Expected:** exit status 0. **Got:** always 5, with "too few of the other voters have completed a write to their disks".

**Runs:** 2 of 2; control 0 of 2; 0.3.0 0 of 1; 1dd243de 0 of 1.

**Cause:** `fetch_stop_objection` waits 1 s for a probe of several syncs. The finished probe counts for 2 s, and has expired at the next request.

**Fix:** it waits up to 4 s for the probe, which covers syncs of about 1 s.

**Cost:** the refusal beside a stalled disk takes 4 s instead of 1.

**Test:** `idle_leader_is_safe_to_stop_once_a_slow_voter_completes_its_disk_probe` in `crates/xalog-simulation/src/group/directed_tests/availability.rs`, which failed without the fix. The tester's script passes.
