# Each transaction visits all of the request's entities, so a loop beside many is slower than in 0.3.0

Status: fixed
Rank: 4
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Without xalog, 1,000 `findById` calls in a request with 10,000 `@Immutable` entities took 4.8 s, against 0.9 s before [the search through read-only entities](immutable-parent-hides-lazy-load.md), and 0.2 s in 0.3.0.
- **Cause:** `LazyLoads` built its weak map at the start of each transaction, although only a rollback reads it.
- **Fixed part:** It keeps Hibernate's entries in a list, and builds the map after a rollback.
- **Measured:** On a machine with a load average near 100, one run took 5.1 s without the fix, and two took 2.9 s and 2.1 s with it. These figures only rank the two.
- **Still open:** Each transaction visits every entity of the request when it begins, so the tester's script still exceeds its threshold. No test shows that part.
- **Test:** `InnerUpdateTest.recordingOfLazyLoadsBuildsNoMapOfReadOnlyEntities` counts allocated bytes. It failed without the fix, with 90 for each entity.
- **Resolution:** The check that caused it went with [the removal of the entity tracking](../spring-jpa-parity.md). `JpaComparisonTest` replaces the tests named above; the trigger itself was not run again.
