# Beside a stalled reader of an unrelated key, a hot key throttles a process's bookings on another store

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes, while it checked [an earlier fix](hot-key-throttles-other-keys.md).
- **Symptom:** While a branch in doubt had a shared lock on a key that another process tried to write, bookings of 200 ms on an idle node took 409 to 601 ms.
- **Cause:** That writer's refusals counted as starvation, so the next 16 refusals of a hot key's readers were congestion. No limit releases a stalled lock.
- **Fix:** A writer's refusal counts as starvation only if it is congestion itself: its key's holder has not stalled, and is no range lock.
- **Test:** `a_stalled_reader_of_another_key_makes_no_refusal_of_a_hot_keys_reader_congestion`.
