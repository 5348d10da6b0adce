# An inner merge inside a read-only transaction fails the request's next writing transaction

Status: closed; a [stated limit](../../docs/spring-boot.md#jpa-entities), with the same result without xalog
Rank: 3
Scripts: none

- **Found by:** a model tester, on real processes, in the form with a writing outer transaction.
- **Symptom:** Under open-in-view, a `REQUIRES_NEW` booking changed and saved the controller's entity, and committed. The outer transaction then rolled back, so a caller that repeated the request booked again. A regression since 0.3.0.
- **Cause:** The request's `EntityManager` flushes the original instance again, with its old `@Version` or its new elements.
- **Fixed so far:** Inside a writing transaction, [the inner merge is refused](../spring-entity-changes.md#merges-of-suspended-instances) before anything commits.
- **What remains:** If the outer scope is read-only, completing or without a transaction, no flush need follow, so the booking commits. A later writing transaction of that request then rolls back, also for an entity without `@Version`, whose flush could [undo another booking](outer-flush-undoes-other-booking.md).
- **What failed:** Giving the original the version of its copy [hid a concurrent booking](copied-version-hides-concurrent-booking.md).
- **Options that lost, by reading:** A refresh after the inner commit fails for a cascaded new element, and detaching the instance drops later changes to it. Refusing these merges too would stop the requests that have no later transaction.
- **Workaround:** Load the entity inside the inner transaction, or refresh it before the next one.
- **Test:** `EarlierEntityTest.innerMergeOfAChangedVersionedEntityIsRefused` and `innerMergeOfANewElementIsRefused`. The rest has `SuspendedMergeTest.knownBugMergeInsideAReadOnlyTransactionFailsTheNextWritingOne`.
- **Resolution:** JPA does the same under `JpaTransactionManager`, and since [the removal of the entity tracking](../spring-jpa-parity.md) the starter corrects no form of it. `JpaComparisonTest` replaces the tests named above.
