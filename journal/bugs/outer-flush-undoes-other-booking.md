# An outer flush repeats an inner merge, and undoes another request's booking

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** A `REQUIRES_NEW` booking saved a suspended order without `@Version`. Another thread booked it before the outer commit: 2 slots on xalog and 1 in PostgreSQL. A regression since 0.3.0.
- **Cause:** The original stayed dirty, so the outer flush wrote its whole row again.
- **Fix:** [The inner merge is refused](../spring-entity-changes.md#merges-of-suspended-instances) before any vote.
- **Cost:** The inner transaction must load the entity itself, or join the outer one.
- **Test:** `SuspendedMergeTest.innerMergeIsRefusedBeforeTheOuterFlushUndoesAnotherUpdate` failed without the fix.
