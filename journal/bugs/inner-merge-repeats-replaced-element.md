# An inner merge inserts the replacement of a set element twice

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** A `REQUIRES_NEW` booking replaced one of two elements of an `@ElementCollection Set`, and saved its suspended owner. PostgreSQL then had three rows. A regression since 0.3.0.
- **Cause:** The outer flush repeated the change. [The earlier fix](inner-merge-inserts-child-twice.md) detected new rows only by the collection's size.
- **Fix:** [The inner merge is refused](../spring-entity-changes.md#merges-of-suspended-instances) before any vote.
- **Cost:** The inner transaction must load the entity itself, or join the outer one.
- **Test:** `SuspendedMergeTest.innerMergeOfAChangedCollectionIsRefused` failed without the fix.
