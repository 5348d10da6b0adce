# A transaction that loads an entity itself undoes its inner booking's update of that row

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** A transaction loaded an order, called a `REQUIRES_NEW` booking, and set the status: 1 slot on xalog and 0 in PostgreSQL.
- **Cause:** The outer transaction checked only the entities that preceded it.
- **Fix:** 6b917bda, which [marks outdated instances](../spring-entity-changes.md#outdated-instances) and checks the marks in Hibernate's events. That needs no tracking by the outer transaction.
- **Test:** `EarlierEntityTest.writeOfAnOuterTransactionsEntityAfterAnInnerBookingIsRefused`. It was written after the fix; only the tester's script was seen to fail.
