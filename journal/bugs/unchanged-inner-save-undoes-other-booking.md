# An inner `save` of an unchanged, suspended entity without `@Version` overwrites another request's booking

Status: open
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view, a controller loads an order, and another request books its row. Inside a `@Transactional` facade, a `REQUIRES_NEW` step saves the unchanged order. That booking is then on xalog but not in PostgreSQL, also with `@DynamicUpdate`. On 0.3.0 the step wrote nothing. Load the entity inside the inner transaction.
- **Cause:** The facade now suspends the request's `EntityManager`, so `save` is a merge, which copies every old value over the newly loaded row.
- **Tried:** Nothing yet. A refusal must compare the copy's loaded values with the original's baseline.
- **Test:** `InnerUpdateTest.knownBugInnerMergeOfAnUnchangedEntityKeepsAConcurrentUpdate`.
