# One merge in an `afterCommit` booking inserts an element twice if that booking lazily loads the collection

Status: fixed
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes, in 6 of 6 requests. A regression since 0.3.0, except inside a `SUPPORTS` scope that loads the entity, where both insert it twice.
- **Symptom:** Under open-in-view, an `afterCommit` hook runs a `REQUIRES_NEW` booking. It replaces an element of a lazy `@ElementCollection` set of the controller's entity, or adds one to a lazy list inside an `@Embedded`, and calls `save` once. The request succeeds, with two rows for that element. A collection that the controller has already loaded gets one row.
- **Cause:** The lazy load joins the suspended `EntityManager` to the inner transaction, which flushes both it and the merge's copy. `EntityChangeCheck.checkSuspendedMerge` finds no owning transaction, and sets its mark only after the commit.
- **Fix:** A transaction that flushes an instance after it has merged new elements of it rolls back before any vote, as a later transaction already did.
- **Cost:** The booking is refused. Load the entity inside it.
- **Test:** `CollectionChangeTest.mergeOfALazilyLoadedSetInAnAfterCommitHookIsRefused` failed without the fix. `mergeInAnAfterCommitHookInsertsAnElementOfALoadedSetOnce` is its control.
