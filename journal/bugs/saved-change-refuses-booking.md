# A booking is refused for an entity change that is already saved

Status: fixed
Scripts: entities/saved-change-refuses-booking

- **Found by:** a model tester, on real processes.
- **Symptom:** After a rollback or a retry, a booking was refused for the `mappedBy` side of an association that an earlier transaction had saved, or for an entity that it had merged, flushed and cleared. A regression of 9c71fdad.
- **Cause:** Hibernate does not update its stored value of an inverse side. And the check looked for the merged copy only at the commit.
- **Fix:** [The check](../spring-entity-changes.md) omits the properties that no flush writes, and records merges and updates as they happen. That also lets each of several inner bookings merge another suspended entity.
- **Test:** In `EntityChangeTest`, `savedInverseSideDoesNotRefuseABooking`, `mergeSavesOnlyTheValuesThatAFlushHasSeen` and `eachInnerBookingMayMergeAnotherSuspendedEntity`.
