# A `REQUIRES_NEW` booking that merges an entity with a new element inserts that element twice

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view, an inner booking added a line to the controller's order and saved the order. The request succeeded, with one booking and two lines. Two saves of a detached order also gave two lines. A regression since 0.3.0.
- **Cause:** A merge inserts a copy of a new element. The original stays new, so the outer transaction's flush, or the next merge, inserted it again.
- **Fix:** `CopiedInserts` marks the new elements that a commit has merged through an earlier entity, and that entity. A transaction that flushes the entity, or merges such an element again, rolls back.
- **Options that lost, by reading:** Refusing the inner merge also refuses an audit record that precedes the outer rollback, which is inserted once. A refresh after the inner commit would cascade to the element without a row.
- **Cost:** The outer transaction [fails after its inner booking has committed](merged-versioned-entity-fails-outer-commit.md).
- **Test:** `EarlierEntityTest.elementThatAnInnerBookingHasMergedIsNotInsertedAgain` covers a collection of values. Only the tester's scripts cover elements that are entities.
