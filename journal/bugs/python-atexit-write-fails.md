# A write in an `atexit` handler fails

Status: fixed
Scripts: clients/python-atexit-write-fails

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** The handler got `the client is closed`, and the process exited with 0.
- **Cause:** `weakref.finalize` also runs at exit, before handlers that were registered earlier.
- **Fix:** The finalizer does not run at exit. The client's threads are daemons.
- **Test:** `clients/python/tests/test_interruptions.py`, `test_exit_handler_can_write`.
