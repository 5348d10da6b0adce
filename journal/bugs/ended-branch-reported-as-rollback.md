# After an SQL `COMMIT`, a booking gets `RollbackException`, and a retry repeats its committed statements

Status: fixed
Rank: 1
Scripts: none

- **Found by:** the model that tried to refuse [that statement](sql-commit-commits-database-half.md), on real processes.
- **Symptom:** `commit()` claimed a rollback although PostgreSQL had committed. If the booking rolled back after a retryable failure instead, `Retries` ran it again. By reading, 0.3.0 has that retry too.
- **Cause:** The [check for an ended branch](sql-rollback-splits-booking.md) was an ordinary veto, and a rollback did not run it.
- **Fix:** The check also precedes the rollback of an unprepared branch beside xalog, and `EndedBranches` records its refusal. `commit()` then throws `HeuristicMixedException`, and `Retries`, which `@RetryTransaction` uses, sees a mixed outcome. The cases that the check misses are in the open bug.
- **Cost:** Under Narayana, one more round trip in the rollback of a booking; not measured. The client cannot tell which statement ran, so `ROLLBACK` and `RESET ALL` get the same exception, although they commit nothing.
- **Test:** `DatabaseStatementTest.commitAfterACommitStatementReportsAMixedOutcome` and `bookingWithACommitStatementIsNotRetried`, whose seven cases failed without the fix. `bookingWithoutACommitStatementIsRetried` is the control.
