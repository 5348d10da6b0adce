# A signal handler's exception inside Python's `Client.create_snapshot` can still leak the snapshot

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes, while it checked [an earlier fix](interrupted-snapshot-creation-leaks.md).
- **Symptom:** 0.1 to 0.2% of the interruptions left a snapshot until its timeout.
- **Cause:** CPython runs handlers as the constructor of `FleetSnapshot` returns, which was before the `try`.
- **Fix:** The object is allocated first, and initialized inside the `try`.
- **Test:** `test_exception_at_the_return_of_the_constructor_in_create_snapshot_leaves_no_snapshot`.
