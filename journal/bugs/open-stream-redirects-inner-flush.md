# Inside a `UserTransaction` with an unclosed result stream, an inner booking commits without its entity change

Status: closed; refused
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes. 0.3.0 has it too.
- **Symptom:** With open-in-view, the outer transaction reads `getResultStream().toList()` and does not close the stream. A `REQUIRES_NEW` booking changes an entity, flushes and returns success. After the outer rollback, xalog has 1, and PostgreSQL 0. With `getSingleResult()`, both have 1.
- **Cause:** Inferred, and not traced: both transactions use one `EntityManager`, which keeps its connection while a result set is open. The inner flush then runs in the outer branch.
- **Fix:** No fix has been tried.
- **Test:** `UserTransactionEntityTest.knownBugOpenStreamSendsAnInnerFlushToTheOuterConnection` is an expected failure.
- **Resolution:** Since [the removal of the entity tracking](../spring-jpa-parity.md), `getSession` throws in the outer transaction, and the inner one does not begin. `UserTransactionEntityTest.sessionBesideAnEntityManagerIsRefused` and `innerTransactionWithTheOuterEntityManagerIsRefused` replace the test named above.
