# A `Read` of several keys never ends while one of them is busy

Status: fixed
Scripts: core2/restarted-read-starves

- **Found by:** a model tester, in the fix of another bug.
- **Symptom:** With holds of 150 to 250 ms, such a read got `LOCK_CONFLICT` after its whole timeout.
- **Cause:** The fix for waiting reads restarted without a limit, and judged a stall by the holder at the start of the wait, even if that had finished.
- **Fix:** A read restarts once, and only while the present holder is 200 ms old. After that it waits like a branch.
- **Test:** `a_read_of_keys_that_are_always_held_ends` in `xalog-engine/tests/engine/lock_waits.rs`.
