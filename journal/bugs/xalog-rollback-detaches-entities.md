# After a rollback, the request's next booking drops its entity change

Status: fixed
Scripts: starter/xalog-rollback-detaches-entities

- **Found by:** a model tester, on real processes, while checking [the fix for open-in-view](open-in-view-splits-booking.md).
- **Symptom:** A controller loaded an entity, caught the failure of a transaction that used only xalog, and booked. All of 10 bookings returned success, and none reached PostgreSQL. A regression.
- **Cause:** Every transaction joins the request's `EntityManager`, so every rollback clears it. The booking changed a detached entity.
- **Fix:** [The rule for entities](../spring-entity-changes.md) keeps the stored values of those entities, and rolls back a transaction that writes to a store while one differs from them.
- **Cost:** That program was atomic on 0.3.0, and must now reload or merge the entity.
- **Test:** In `DatabaseSafetyTest`, `bookingIsRefusedIfARollbackHasDetachedItsEntity`, `changeToEachKindOfPropertyIsDetected` and `bookingAfterARollbackMayMergeOrReloadItsEntity`.
