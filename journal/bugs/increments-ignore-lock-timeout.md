# The 17th waiting increment is refused at once

Status: fixed
Scripts: record/increments-ignore-lock-timeout

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** With `lock_timeout_ms` of 30 s, 24 of 40 bookings failed without waiting.
- **Cause:** The limit of 16 applied to every caller.
- **Fix:** It does not apply to a caller that chose its timeout and does not retry, as for locks. Cost: each decision wakes all such waiters.
- **Test:** `any_number_of_increments_wait_for_their_lock_timeout` in `xalog-engine/tests/engine/lock_waits.rs`.
