# An inner `save` of an unchanged, suspended entity without `@Version` overwrites another request's change

Status: fixed
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes, with an integer column.
- **Symptom:** Under open-in-view, a controller loads an order, and another request books its row. Inside a `@Transactional` facade, a `REQUIRES_NEW` step saves the unchanged order. That booking is then on xalog but not in PostgreSQL, also with `@DynamicUpdate`. On 0.3.0 the step wrote nothing. Load the entity inside the inner transaction.
- **Cause:** The facade now suspends the request's `EntityManager`, so `save` is a merge, which copies every old value over the newly loaded row.
- **Fix:** Before the merge, the starter loads its target, with the collections that the original has loaded. The commit is refused if it has written a property that ends with the original's old value, and in which the row had another one. That covers every kind of value. `ColumnValues` permits the rounding of numbers and times, and any other difference causes a refusal instead of a loss.
- **Cost:** Each such collection gets its own query, where the merge might have joined it. A trigger's change to an updatable column counts as another writer's.
- **What failed:** Refusing each update to the old value, without the row's value, covered only exact types, and refused [rounded](rounded-decimal-refuses-inner-save.md), [lazily loaded](lazy-association-refuses-inner-save.md) and [restored](restored-value-refuses-inner-save.md) values. Reading the copy after the merge missed collections, because Hibernate gives them the original's snapshot.
- **Test:** `InnerUpdateTest.innerMergeOfAnUnchangedEntityKeepsAConcurrentUpdateOfAnyType`, `innerMergeOfAnUnchangedEntityKeepsAnEarlierInnerUpdate` and `CollectionChangeTest.innerMergeOfAnUnchangedEntityKeepsAnotherRequestsElement` failed without the fix.
