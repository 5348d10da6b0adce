# An inner `save` of an unchanged, suspended entity without `@Version` overwrites another request's change to a time, or to an embedded, JSON or collection value

Status: open
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes, with an integer column.
- **Symptom:** Under open-in-view, a controller loads an order, and another request books its row. Inside a `@Transactional` facade, a `REQUIRES_NEW` step saves the unchanged order. That booking is then on xalog but not in PostgreSQL, also with `@DynamicUpdate`. On 0.3.0 the step wrote nothing. Load the entity inside the inner transaction.
- **Cause:** The facade now suspends the request's `EntityManager`, so `save` is a merge, which copies every old value over the newly loaded row.
- **Tried:** The inner commit is now refused if it has updated a column to the merged original's baseline. That covers exact numbers, strings, enums, booleans, UUIDs and dates.
- **Cost:** It also refuses a transaction that merges such an entity, flushes a change, and then restores the old value.
- **What remains:** Other types, which a column may round or which have no exact comparison, and an entity that an earlier transaction of the thread has made outdated without a write to a store.
- **Test:** `InnerUpdateTest.knownBugInnerMergeOfAnUnchangedEntityKeepsAConcurrentUpdateOfAnEmbeddedValue`, and `innerMergeOfAnUnchangedEntityKeepsAConcurrentUpdate` for the fixed part.
