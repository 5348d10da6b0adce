# A group's leader leaked 20 waiters a second, and every sync scanned them

Status: fixed
Scripts: contracts/leader-leaks-log-waiters

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** an idle leader grew by 42 MB a day, and its commits slowed in proportion.
- **Cause:** a dropped `Watermark::wait_for` left its waker behind until its sequence number was reached, and a wait for failure never reaches it.
- **Fix:** a dropped wait removes its waker, and waiters are ordered, so a sync visits only those that it wakes. Hoisting the wait out of the monitor's loop would have left the other callers.
- **Test:** `crates/xalog-log/src/sequence_waiter.rs`, `a_day_of_dropped_waits_leaves_only_the_waiter_that_is_alive`.
