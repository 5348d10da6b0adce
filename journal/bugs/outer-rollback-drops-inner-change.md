# Without xalog, an outer rollback drops a committed inner transaction's change to the controller's entity

Status: open
Rank: 2
Scripts: none

- **Found by:** a model tester, as a lead. It repeated on real processes.
- **Symptom:** Under open-in-view, a `REQUIRES_NEW` method without a write to a store changes the controller's entity, calls no `save`, and commits. Its writing outer transaction then rolls back, and the change is lost. 0.3.0 saved it if only the inner transaction made a JPA call.
- **Cause:** Every transaction now joins the request's `EntityManager`, so the entity belongs to the outer one, as under Spring's `JpaTransactionManager`.
- **Options that lost:** Leaving the `EntityManager` to the inner transaction [committed the outer one's changes](requires-new-commits-outer-entity.md). By reading: the inner commit precedes the outer outcome, so refusing it would also refuse each such request whose outer transaction commits and saves the change. That was not tried.
- **Workaround:** Load the entity inside the inner transaction.
- **Test:** `InnerUpdateTest.knownBugOuterRollbackDropsAnInnerChangeToTheControllersEntity`.
