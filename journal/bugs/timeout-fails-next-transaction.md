# A timeout fails the request's next transaction

Status: fixed
Scripts: starter/timeout-fails-next-transaction

- **Found by:** a model tester, on real processes, while checking [the fix for open-in-view](open-in-view-splits-booking.md).
- **Symptom:** After a transaction that used only xalog had timed out, a healthy booking failed with "Transaction was rolled back in a different thread". A regression.
- **Cause:** Narayana completes a timeout on its own thread. Hibernate delays the session's completion until its next use, and throws there.
- **Fix:** The starter runs that completion on the request's thread when the failed transaction ends, and again before the next one joins, and discards the exception.
- **Test:** In `DatabaseSafetyTest`, `timeoutDoesNotFailTheNextTransactionOfTheRequest`.
