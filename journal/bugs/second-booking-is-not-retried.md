# Only a request's first booking is retried

Status: fixed
Scripts: starter/second-booking-is-not-retried

- **Found by:** a model tester, on real processes, while checking [the fix for open-in-view](open-in-view-splits-booking.md).
- **Symptom:** Under open-in-view, a second `@RetryTransaction` call failed at its first lock conflict, although it loaded its own entity. A regression.
- **Cause:** Any entity in the request's `EntityManager` disabled the retries.
- **Fix:** They end only once an attempt has changed an earlier entity, or initialized an earlier proxy or collection. A retry detaches the earlier entities, so every later transaction of the request is refused if it would drop a change to one. A booking of an earlier entity is [still not retried](booking-of-earlier-entity-is-not-retried.md).
- **Options that lost:** Comparing only the loaded values [split bookings](retry-drops-lazy-entity-change.md), and was undone.
- **Cost:** After a retry, the earlier entities cannot load lazily. With `hibernate.enable_lazy_load_no_trans` they could, unobserved, so there the old rule applies.
- **Test:** In `EntityChangeTest`, `bookingIsRetriedBesideAnUnchangedEarlierEntity`. `bookingThatChangesAndMergesADetachedEntityIsNotRetried` and `DatabaseSafetyTest.bookingThatChangesAnEarlierEntityIsNotRetried` keep the guard. This bug's former expected failure initialized an earlier proxy, so it moved to the open bug.
