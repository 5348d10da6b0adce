# After a fallback booking, `save` writes the failed booking's value over it

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view, a booking of 5 slots was sold out, one of 1 slot committed, and the controller saved its order: 1 slot on xalog and 5 in PostgreSQL.
- **Cause:** Only properties that the detached instance had not changed were marked as outdated.
- **Fix:** 6b917bda, which [marks outdated instances](../spring-entity-changes.md#outdated-instances) and checks the marks in Hibernate's events. A property is marked whenever the instance lacks the written value.
- **Test:** `EarlierEntityTest.mergeOfAFailedBookingsValueOverItsFallbackIsRefused`. It was written after the fix; only the tester's script was seen to fail.
