# A transaction that JTA began commits the entity change of a failed inner booking

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** With open-in-view, a `REQUIRES_NEW` booking inside a `UserTransaction` is refused or fails, and its caller catches that and commits. xalog has 0, and PostgreSQL 1.
- **Cause:** Spring does not unbind the outer `EntityManager`, so both transactions use it, and the inner rollback leaves its entities changed.
- **Fix:** If an inner transaction fails after it has changed or loaded an entity in such a session, or times out, the outer one rolls back at its commit. So does a later inner one that flushes the change.
- **Cost:** A load alone counts, because a flush would hide a change to that entity. So does any insert or removal that awaits its flush, and this applies without xalog too.
- **Test:** `UserTransactionEntityTest.outerTransactionDoesNotCommitTheChangeOfAFailedInnerBooking` and `laterInnerTransactionDoesNotCommitTheChangeOfAFailedBooking`. Both failed without the fix.
