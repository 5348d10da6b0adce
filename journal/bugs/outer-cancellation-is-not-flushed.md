# An outer transaction that cancels an inner booking commits only on xalog

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** A `REQUIRES_NEW` booking incremented and saved a suspended order. The outer transaction decremented it and returned the slot: 0 slots on xalog and 1 in PostgreSQL. A regression since 0.3.0.
- **Cause:** The merge wrote a copy, so the original's snapshot kept the old value. After the decrement, Hibernate found no change.
- **Fix:** [The inner merge is refused](../spring-entity-changes.md#merges-of-suspended-instances) before any vote.
- **Cost:** The inner transaction must load the entity itself, or join the outer one.
- **Test:** `SuspendedMergeTest.innerMergeIsRefusedBeforeTheOuterTransactionRestoresTheOldValue` and `cancellationAfterAMergeInsideAReadOnlyTransactionNeedsARefresh` failed without the fix.
