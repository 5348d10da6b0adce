# A `REQUIRES_NEW` transaction in a `beforeCompletion` hook makes the outer booking commit without its entity change

Status: fixed
Rank: 1
Scripts: none

- **Found by:** a model tester, on real processes, with Spring Boot 3.5. A regression since 0.3.0.
- **Symptom:** Without open-in-view, a booking changes an entity, and a Spring synchronization's `beforeCompletion` runs any `REQUIRES_NEW` transaction. Both commit, but the outer change is not in PostgreSQL.
- **Cause:** Spring closes the outer `EntityManager` before the hook, and Hibernate defers that until its flush. The inner transaction's check called `unwrap` on it. On a closed session that throws, but first marks the session's own transaction object for rollback, so Hibernate skipped the flush while JTA committed.
- **Fix:** `HibernateEntities.unwrapContext` takes the session from Spring's proxy without calling it, and asks `isOpenOrWaitingForAutoClose`.
- **Option that lost:** Ignoring closed `EntityManager`s would keep [the outer flush that overwrites the hook's booking](completion-hook-booking-is-overwritten.md).
- **Test:** `InnerUpdateTest.transactionInACompletionHookKeepsTheOuterChange` failed without the fix in both cases without open-in-view.
