# An outdated entity is refused even after `refresh`

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** The outer transaction rolled back if its inner booking had changed a collection, or if it restored the earlier value after the refresh.
- **Cause:** A refresh was inferred from a changed value.
- **Fix:** 6b917bda, which [marks outdated instances](../spring-entity-changes.md#outdated-instances) and checks the marks in Hibernate's events. The refresh event clears them.
- **Test:** `EarlierEntityTest.refreshPermitsAnyUpdateAfterAnInnerBookingHasChangedACollection`. It was written after the fix; only the tester's script was seen to fail.
