# Python reports a refused decision as work to be retried

Status: fixed
Scripts: none (K39)

- **Found by:** the developer, by reading.
- **Symptom:** During an index repair a repeated `commit` gets `OVERLOADED`. The client raised an error whose `retryable` invites a new transaction, although the branch had committed.
- **Cause:** Only `UNAVAILABLE` was resent, and reported as an undelivered decision.
- **Fix:** Every retryable refusal is.
- **Test:** `test_decision_that_is_refused_for_now_is_resent` in `clients/python/tests/test_xa.py`, with a scripted refusal.
