# A node never started while its mirror's syncs took 1.6 s

Status: fixed
Scripts: mirrors2/slow-mirror-blocks-start

- **Found by:** a model tester who tested the fixes, on real processes.
- **Symptom:** each promise arrived after the timeout, and the next attempt asked for a new one.
- **Cause:** [the new timeout](start-hides-failing-mirror.md) was fixed.
- **Fix:** it doubles each time, and a drop ends the wait. The check of a catch-up's writes had the same flaw, and doubles too.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, `a_start_outlasts_a_mirror_that_is_slow_to_promise`.
