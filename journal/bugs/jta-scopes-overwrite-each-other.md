# Two bookings in one transaction that `UserTransaction` began change their entity only once

Status: fixed
Scripts: none

- **Found by:** a model, in a test of [a related fix](jta-outer-transaction-hides-suspension.md).
- **Symptom:** Without open-in-view, two `@Transactional` methods join the transaction, and each increments a counter and a column. It commits, with 2 on xalog and 1 in PostgreSQL.
- **Cause:** Spring gives each scope its own `EntityManager`, and Hibernate flushes a closed one only at the commit. The second scope loads the stored row, and overwrites the first one's change.
- **Fix:** When a scope that has called `getSession` ends, the starter flushes the transaction's closed sessions. [Other scopes](jta-scopes-without-session-overwrite.md) needed a second fix.
- **Cost:** Their rows are locked earlier, and a flush's error is thrown by the scope instead of the commit.
- **Test:** `UserTransactionEntityTest.joinedBookingsCommitTheirEntityChanges`, which failed without the fix.
