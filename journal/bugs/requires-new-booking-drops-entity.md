# An inner booking drops its change to a suspended entity

Status: fixed
Scripts: starter/requires-new-booking-drops-entity

- **Found by:** a model tester, on real processes, while checking [the fix for open-in-view](open-in-view-splits-booking.md).
- **Symptom:** A `REQUIRES_NEW` booking inside a read-only transaction changed the controller's entity. All of 10 returned success, and none reached PostgreSQL. A regression.
- **Cause:** The inner transaction has its own `EntityManager`, and the outer one flushes nothing. An outer `SUPPORTS` scope does the same, and a writing one gives the change its own outcome.
- **Fix:** [The rule for entities](../spring-entity-changes.md) refuses that commit. If an inner transaction with xalog changes such an entity and fails, the outer one rolls back too, or it would commit the change alone.
- **Cost:** The inner transaction must load its entities, also without open-in-view.
- **Test:** In `DatabaseSafetyTest`, `bookingIsRefusedIfItsEntityIsSuspended`, `outerTransactionDoesNotCommitTheChangeOfAFailedInnerBooking` and `innerBookingMayLoadItsOwnCopyOfASuspendedEntity`.
