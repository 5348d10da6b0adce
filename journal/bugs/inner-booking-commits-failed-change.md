# Inside a `UserTransaction`, an inner booking commits the entity change of an earlier one that has failed

Status: closed; refused
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes. 0.3.0 has it too, except after a refusal. It is the rest of [an earlier bug](outer-commit-keeps-refused-inner-change.md).
- **Symptom:** With open-in-view, a `REQUIRES_NEW` booking increments a column, flushes and fails. A second one increments it, flushes and commits. xalog has 1, and PostgreSQL 2. A second booking that flushes also commits the new entity of one that the starter has refused.
- **Cause:** By reading: all three transactions use one `EntityManager`, which keeps the failed change. `UnflushedEntityCheck` refuses a later flush only of an entity that is dirty when that transaction begins, which excludes a flushed change and a queued insertion.
- **Fix:** No fix has been tried.
- **Test:** `UserTransactionEntityTest.knownBugInnerBookingCommitsTheFlushedChangeOfAFailedOne` is an expected failure.
- **Resolution:** Since [the removal of the entity tracking](../spring-jpa-parity.md), `getSession` throws in the outer transaction, and the inner one does not begin. `UserTransactionEntityTest.sessionBesideAnEntityManagerIsRefused` and `innerTransactionWithTheOuterEntityManagerIsRefused` replace the test named above.
