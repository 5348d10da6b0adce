# A `save` in a second inner transaction undoes an inner booking's update

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** After a `REQUIRES_NEW` booking, another inner transaction or a commit hook saved the controller's order: 1 slot on xalog and 0 in PostgreSQL.
- **Cause:** Merges of a suspended `EntityManager`'s entities were not checked.
- **Fix:** 6b917bda, which [marks outdated instances](../spring-entity-changes.md#outdated-instances) and checks the marks in Hibernate's events. Every merge is checked.
- **Test:** `EarlierEntityTest.writeOfAnOuterTransactionsEntityAfterAnInnerBookingIsRefused`. It was written after the fix; only the tester's script was seen to fail.
