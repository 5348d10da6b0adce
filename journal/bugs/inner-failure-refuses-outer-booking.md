# A booking that `UserTransaction` began is refused after an inner transaction has failed without any JPA call

Status: closed; refused
Rank: 3
Scripts: none

- **Found by:** a model tester, on real processes. A regression: the client of 0.3.0 commits both halves.
- **Symptom:** With open-in-view, the outer transaction changes an entity and writes to xalog, and catches the failure of a `REQUIRES_NEW` transaction. Its commit is refused, because "a rollback earlier in this request has detached" the entity. Nothing is split. A flush before the inner transaction avoids it.
- **Cause:** By reading: `EntityChangeCheck` counts the entities as detached by the inner rollback. But the outer `EntityManager` still manages them, because without xalog the same change commits, as `outerChangeCommitsAfterAnInnerFailureWithoutEntities` shows.
- **Fix:** No fix has been tried.
- **Test:** `UserTransactionEntityTest.knownBugInnerFailureWithoutEntitiesRefusesTheOuterBooking` is an expected failure.
- **Resolution:** Since [the removal of the entity tracking](../spring-jpa-parity.md), `getSession` throws in the outer transaction, and the inner one does not begin. `UserTransactionEntityTest.sessionBesideAnEntityManagerIsRefused` and `innerTransactionWithTheOuterEntityManagerIsRefused` replace the test named above.
