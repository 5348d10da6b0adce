# A signal handler's `TimeoutError` is lost while a Python feed connects with TLS

Status: fixed
Scripts: markers/python-handshake-swallows-signal-exception

- **Found by:** a model tester, on real processes. It was a regression of [the check of the common name](python-accepts-common-name.md).
- **Symptom:** Over half of the signals within 5 ms of `subscribe` counted as a failed connection, and the application never saw its timeout.
- **Cause:** `TimeoutError` is an `OSError`, which the handshake and the reading of the TLS files catch on the caller's thread.
- **Fix:** They raise a `TimeoutError` without an `errno` again. No system call produces one on these non-blocking sockets.
- **Test:** `test_timeout_error_of_a_signal_handler_is_no_failure_of_a_connection`, whose four cases failed without the fix.
