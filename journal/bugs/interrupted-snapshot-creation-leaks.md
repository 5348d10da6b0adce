# A signal handler's exception during a Python snapshot creation can leak the snapshot

Status: fixed
Scripts: applications/interrupted-snapshot-creation-leaks

- **Found by:** a model tester, on real processes.
- **Symptom:** About 2% of the interruptions of `FleetSnapshot(...)` left a snapshot until its timeout. Repeated ones used up all 64, so other clients got `OVERLOADED`.
- **Cause:** Nothing owned a snapshot between its request and the return of `start_call`, or between the last attempt and the end of the constructor.
- **Fix:** The response's callback records the ID, and releases the snapshot itself if the creation has been abandoned, as after a timeout. One `try` covers the rest of the constructor. After 4,859 interruptions, the tester's script found all 64 free.
- **Option that lost:** A finalizer. It would also release a snapshot that a program drops after reading its position, and so unpin the history of its feed.
- **Test:** `test_exception_at_any_function_call_of_a_snapshot_creation_leaves_no_snapshot`.
