# A block commits in part after it caught a signal's exception

Status: fixed
Scripts: clients/python-caught-signal-commits-partial-block

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** An exception in the first microseconds of `increment` left the transaction active, and the debit committed without the credit.
- **Cause:** The failure was recorded only inside a context manager, several calls down.
- **Fix:** Each write is a `try` from its first statement. That left the function's entry: the script, which aims at those microseconds, then committed in part after 5 of 535 interruptions instead of 5 of 14 to 60, all at that entry.
- **Test:** `clients/python/tests/test_interruptions.py`, `test_caught_exception_from_any_point_of_a_write_prevents_the_commit`; the entry has [its own fix](python-block-skips-interrupted-call.md).
