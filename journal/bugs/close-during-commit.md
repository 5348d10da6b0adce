# A commit raises `ValueError` if the Python client is closed meanwhile

Status: fixed
Scripts: python/close-during-commit

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** A commit that took effect failed like one that never started.
- **Cause:** A closed client raised `ValueError`, which the inquiry after the commit did not convert.
- **Fix:** It raises an `UnavailableError` that is not retryable, so the commit raises `OutcomeUnknownError`.
- **Test:** `clients/python/tests/test_faults.py`, `test_commit_is_unknown_if_the_client_closes_meanwhile`.
