# Inside a `UserTransaction`, an inner flush commits the new entity of an outer booking that rolls back

Status: closed; refused
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes. 0.3.0 has it too.
- **Symptom:** With open-in-view, the outer transaction persists an order and writes to xalog. A `REQUIRES_NEW` booking flushes or queries, and commits. After the outer rollback, PostgreSQL has the order, and xalog lacks its write. Nothing is refused.
- **Cause:** By reading: both transactions use one `EntityManager`. `UnflushedEntityCheck.captureOuterChanges` records only changed entities, and not queued insertions or removals, so its check misses that the inner transaction has flushed one.
- **Fix:** No fix has been tried.
- **Test:** `UserTransactionEntityTest.knownBugInnerFlushCommitsTheInsertOfAnOuterBooking` is an expected failure.
- **Resolution:** Since [the removal of the entity tracking](../spring-jpa-parity.md), `getSession` throws in the outer transaction, and the inner one does not begin. `UserTransactionEntityTest.sessionBesideAnEntityManagerIsRefused` and `innerTransactionWithTheOuterEntityManagerIsRefused` replace the test named above.
