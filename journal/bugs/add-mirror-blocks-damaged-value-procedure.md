# After a failed `add-mirror`, `clean --segment` no longer removed a damaged value

Status: fixed
Scripts: mirrors/add-mirror-blocks-damaged-value-procedure

- **Found by:** a model tester, on real processes.
- **Symptom:** a single node had a damaged value, so its new mirror could not be filled. The runbook's remedy then failed until a restart.
- **Cause:** the cleaner leaves a damaged batch to a repair if the store may have mirrors, and that held from the first `add-mirror` to the end of the process.
- **Fix:** it holds only while the membership lists a mirror.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/damage.rs`, `a_follower_that_has_never_caught_up_does_not_keep_the_cleaner_from_a_dead_damaged_value`.
