# The result of an inner `save` cannot read its cascading lazy collection

Status: fixed
Rank: 3
Scripts: none

- **Found by:** a model tester, on real processes. 0.3.0 did not have it.
- **Symptom:** Without xalog, a `REQUIRES_NEW` method called `order = repository.save(order)` and committed. Reading `order.getLines()`, a lazy collection with `CascadeType.ALL`, then threw `LazyInitializationException`.
- **Cause:** Before the merge of a tracked entity, `HibernateEntities.loadCopy` loads the row to compare it. The merge then found that copy, and skipped its own load, which also fetches cascading associations.
- **Fix:** `loadCopy` loads with Hibernate's fetch profile for a merge. The tester's four programs then pass under Hibernate 6.6 and 7.4.
- **Cost:** The query has the joins of a merge again.
- **Test:** `SuspendedMergeTest.resultOfAnInnerMergeHasItsCascadingCollection` failed without the fix, for a suspended and for a detached entity.
