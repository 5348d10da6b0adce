# `@RetryTransaction` commits a booking without its change to a lazily loaded entity

Status: fixed
Scripts: entities/retry-drops-lazy-entity-change

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view, a retried booking changed a lazy association or collection of an entity that the controller had loaded. It returned success and was on xalog, but not in PostgreSQL. A regression of 9c71fdad; the client of 0.3.0 splits it too.
- **Cause:** `RetryInterceptor` and `EntityChangeCheck` know only the values that were loaded when the call began. The first attempt initialized the proxy or collection, the rollback detached it, and the next attempt changed values that had no baseline.
- **Fix:** A call makes one attempt if the request's `EntityManager` has any entity or proxy before it. The caller gets that attempt's failure. Proxies count because the target of `getReference` is detached in the same way.
- **Options that lost:** Refusing a retry only beside an uninitialized proxy or collection, or tracking their values as they load. Both must cover every lazy mapping, and an omission splits a booking.
- **Cost:** It reopened [a lesser bug](second-booking-is-not-retried.md). A later attempt at the first of those options [split bookings too](retry-lets-save-undo-booking.md).
- **Test:** In `DatabaseSafetyTest`, `bookingThatChangesAnEarlierEntityIsNotRetried`. It and that bug's test replace the two cases of `bookingIsRetriedUnlessItHasChangedAnEarlierEntity`. `bookingIsRetriedUnlessTheRollbackHasDetachedTheCallersEntities` shares their helper, so its node restarts after the entity change, with the same assertions.
