# A snapshot's scan delays bookings

Status: fixed

- **Found by:** a model, on real processes on an overloaded machine.
- **Symptom:** beside `xalog export` with 8 connections, the p99 of bookings on that store rose 4 to 9 times. The target is 1.5 times. No answer was wrong.
- **Cause:** each page gave the disk all of its reads at once, and log syncs queued behind them. Scans also took the admission permits of cold reads.
- **Fix:** scans have their own admission, and 16 reads in flight. [The journal](../snapshots.md#on-an-idle-machine) has the runs, and the cost to scans.
- **Test:** `scans_of_a_snapshot_run_four_small_pages_at_once_and_take_no_admission_from_a_cold_read`.
