# A booking that lazily loads a suspended entity loses one of two changes to its row

Status: fixed
Rank: 2
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view, a `REQUIRES_NEW` booking in an `afterCommit` hook increments a column through the controller's proxy, and again in its own copy. It commits with one increment. A transaction inside `SUPPORTS` or `NOT_SUPPORTED` does the same, also with a lazy collection.
- **Cause:** The lazy load joins the suspended `EntityManager` to the inner transaction, which then flushes both instances. The suspended one's own update counted as the proof that its change was saved.
- **Fix:** A transaction that has written a suspended instance and another instance of its row rolls back, unless one is a merge of the other and neither has changed since.
- **Test:** `InnerUpdateTest.lazilyLoadedEntityAndItsCopyAreWrittenOnlyWithTheMergedValues` and `CollectionChangeTest.bookingThatChangesALazilyLoadedSetAndItsOwnCopyIsRefused` failed without the fix.
