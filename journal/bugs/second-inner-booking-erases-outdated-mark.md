# A second inner booking erases the first one's mark of an outdated entity

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Two inner bookings updated different properties, and the outer transaction's update undid the first.
- **Cause:** The second booking replaced the entity's marks.
- **Fix:** 6b917bda, which [marks outdated instances](../spring-entity-changes.md#outdated-instances) and checks the marks in Hibernate's events. Marks accumulate until a refresh.
- **Test:** `EarlierEntityTest.writeOfAnOuterTransactionsEntityAfterAnInnerBookingIsRefused`. It was written after the fix; only the tester's script was seen to fail.
