# Without xalog, an outer rollback drops a committed inner transaction's change to the controller's entity

Status: closed; a [stated limit](../../docs/spring-boot.md#jpa-entities), with the same result without xalog
Rank: 2
Scripts: none

- **Found by:** a model tester, as a lead. It repeated on real processes.
- **Symptom:** Under open-in-view, a `REQUIRES_NEW` method without a write to a store changes the controller's entity, calls no `save`, and commits. Its writing outer transaction then rolls back, and the change is lost. 0.3.0 saved it if only the inner transaction made a JPA call.
- **Cause:** Every transaction now joins the request's `EntityManager`, so the entity belongs to the outer one, as under Spring's `JpaTransactionManager`.
- **Options that lost:** Leaving the `EntityManager` to the inner transaction [committed the outer one's changes](requires-new-commits-outer-entity.md).
- **Tried and undone:** `checkControllerEntities` also ran for an `EntityManager` that a writing outer transaction will flush, by removing its condition `manager.owner == null`. On real processes, the inner transaction of this bug was then refused before its commit. But so was the same program with an outer commit, which 0.3.0 and the current code both save, and 6 of the 1,020 correct programs among 1,500 random ones. The two programs are identical until after the inner commit, so no refusal there can separate them.
- **Workaround:** Load the entity inside the inner transaction.
- **Test:** `InnerUpdateTest.knownBugOuterRollbackDropsAnInnerChangeToTheControllersEntity`.
- **Resolution:** JPA does the same under `JpaTransactionManager`, and since [the removal of the entity tracking](../spring-jpa-parity.md) the starter corrects no form of it. `JpaComparisonTest` replaces the tests named above.
