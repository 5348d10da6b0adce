# Any other update of the same property lets a booking commit without its entity change

Status: fixed
Scripts: entities/other-update-hides-dropped-change

- **Found by:** a model tester, on real processes.
- **Symptom:** A booking changed a detached or suspended entity, and also loaded its own copy of the row. If another transaction had updated that property meanwhile, it returned success, with 2 slots on xalog and 1 in PostgreSQL. 0.3.0 does the same.
- **Cause:** The check took any difference between the copy and the entity's baseline for a merge.
- **Fix:** [Only the transaction's own update or flushed merge](../spring-entity-changes.md) saves a change.
- **A second gap, found by reading:** An entity that an inner booking loaded through a suspended entity's proxy had no baseline. It now has its stored values.
- **Options that lost:** Comparing the copy with its own loaded values fails after a flush, which replaces them, and after a clear.
- **Cost:** A listener on each Hibernate factory.
- **Test:** In `EntityChangeTest`, `updateOfAnotherTransactionDoesNotHideADroppedChange` and `bookingIsRefusedIfItLoadsItsEntityIntoASuspendedManager`.
