# The result of an inner `save` cannot read its cascading lazy collection

Status: fixed
Rank: 3
Scripts: none

- **Found by:** a model tester, on real processes. 0.3.0 did not have it.
- **Symptom:** Also without xalog, a `REQUIRES_NEW` method calls `order = repository.save(order)` and commits. Reading `order.getLines()`, a lazy collection with `CascadeType.ALL`, then throws `LazyInitializationException`.
- **Cause:** Before the merge of a tracked entity, `HibernateEntities.loadCopy` loads the row to compare it. The merge then finds that copy, and skips its own load, which also fetches cascading associations.
- **Tried and undone:** In e7758475, `loadCopy` loaded with Hibernate's fetch profile for a merge. The tester's four programs then passed under Hibernate 6.6 and 7.4. But the starter does not track the fetched elements. In the tester's runs, a later `save` of the result silently undid a booking's change to its own copy of an element, and a booking dropped its change to a fetched element. A fix must track those elements too.
- **Workaround:** Read the collection before the `save`.
- **Test:** `SuspendedMergeTest.knownBugResultOfAnInnerMergeLacksItsCascadingCollection`.
- **Resolution:** The check that caused it went with [the removal of the entity tracking](../spring-jpa-parity.md). `JpaComparisonTest` replaces the tests named above; the trigger itself was not run again.
