# An inner booking that removes a child and merges its owner fails the outer transaction

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** The outer transaction failed with `StaleObjectStateException` after the booking had committed. A regression since 0.3.0.
- **Cause:** The suspended collection stayed dirty, so the outer flush deleted the orphan again.
- **Fix:** [The inner merge is refused](../spring-entity-changes.md#merges-of-suspended-instances) before any vote.
- **Cost:** The inner transaction must load the entity itself, or join the outer one.
- **Test:** `SuspendedMergeTest.innerMergeOfAChangedCollectionIsRefused` failed without the fix.
