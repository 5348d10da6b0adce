# While PostgreSQL is down, borrowers ignore Agroal's `acquisitionTimeout`

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes. A regression; 0.3.0 fails them in 3 s.
- **Symptom:** With an `acquisitionTimeout` of 5 s, 150 requests failed after a median of 31 s, and at most 60 s.
- **Cause:** They queued for the threads of `BackgroundLogin` until their transactions' deadlines, before Agroal's timeout began.
- **Fix:** It is removed.
- **Cost:** [The bug that it fixed](borrow-waits-for-silent-login.md) is open again.
- **Test:** None asserts the duration. The test of [the other regression](strict-pool-refuses-background-login.md) fails if a borrow leaves its thread.
