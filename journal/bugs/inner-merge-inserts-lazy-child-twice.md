# An inner merge inserts a new element of a lazy collection twice

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view, a `REQUIRES_NEW` booking added a line to a lazy `@OneToMany(mappedBy)` list and saved the order. The request succeeded, with one booking and two lines. So did a collection inside an embedded value. A regression since 0.3.0.
- **Cause:** The merge and the outer flush both cascade to a queued addition. [The earlier fix](inner-merge-inserts-child-twice.md) searched only loaded top-level collections.
- **Fix:** [The inner merge is refused](../spring-entity-changes.md#merges-of-suspended-instances) before any vote.
- **Cost:** The inner transaction must load the entity itself, or join the outer one.
- **Test:** `SuspendedMergeTest.innerMergeOfAChangedCollectionIsRefused` failed without the fix.
