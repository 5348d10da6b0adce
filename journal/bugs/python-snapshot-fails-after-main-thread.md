# Python's `create_snapshot` raises `RuntimeError` in an `atexit` handler, and in every thread once the main thread has returned

Status: fixed
Scripts: clients/python-snapshot-fails-after-main-thread

- **Found by:** a model tester, on real processes.
- **Symptom:** `RuntimeError('cannot schedule new futures after interpreter shutdown')`.
- **Cause:** `concurrent.futures` refuses work as soon as the main thread ends.
- **Fix:** A snapshot's creation [uses no thread](python-snapshot-deadlocks-signal-handler.md).
- **Test:** `test_exit_handler_can_create_a_snapshot`.
