# A `REQUIRES_NEW` booking that merges an entity with a new element inserts that element twice

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view, an inner booking added a line to the controller's order and saved the order. The request succeeded, with one booking and two lines. Two saves of a detached order also gave two lines. A regression since 0.3.0.
- **Cause:** A merge inserts a copy of a new element. The original stays new, so the outer transaction's flush, or the next merge, inserted it again.
- **Fix:** Inside a writing transaction, [the inner merge is refused](../spring-entity-changes.md#merges-of-suspended-instances). Otherwise `CopiedInserts` marks the new elements that a commit has merged, and their owner. A transaction that flushes the owner, or merges such an element again, rolls back.
- **What failed:** The marks alone missed [queued additions](inner-merge-inserts-lazy-child-twice.md), and failed the outer transaction after its inner booking had committed.
- **Cost:** The rule also refuses an audit record that precedes the outer rollback, which would be inserted once.
- **Test:** `EarlierEntityTest.innerMergeOfANewElementIsRefused` and `SuspendedMergeTest.innerMergeOfAChangedCollectionIsRefused`.
