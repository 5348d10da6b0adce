# A Java transaction commits without a write that threw an `Error`

Status: fixed
Scripts: none

- **Found by:** the developers, who looked in Java for [the Python client's mistake](python-caught-signal-commits-partial-block.md).
- **Symptom:** An application that caught an `OutOfMemoryError` or `StackOverflowError` from an operation could commit the other writes alone.
- **Cause:** Only a `RuntimeException` made the branch rollback-only.
- **Fix:** An `Error` does too.
- **Test:** `KeyValueTest.caughtErrorOfAWritePreventsTheCommit`.
