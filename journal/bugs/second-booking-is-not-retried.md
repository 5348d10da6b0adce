# Only a request's first booking is retried

Status: fixed
Scripts: starter/second-booking-is-not-retried

- **Found by:** a model tester, on real processes, while checking [the fix for open-in-view](open-in-view-splits-booking.md).
- **Symptom:** Under open-in-view, a second `@RetryTransaction` call failed at its first lock conflict, although it loaded its own entity. A regression.
- **Cause:** Any entity in the request's `EntityManager` disabled the retries, including those of the first call.
- **Fix:** The retries end only once an attempt has changed an entity that the request had before the call, and that is logged. If a later attempt changes one, [its commit is refused](../spring-entity-changes.md). Entities are also found in arrays, maps, `Optional` and Spring Data's pages among the arguments, and no lazy collection is loaded for that.
- **Cost:** Two calls of one request that change the same row share its entity, so the second is not retried after that change.
- **Test:** In `DatabaseSafetyTest`, `bookingIsRetriedUnlessItHasChangedAnEarlierEntity` and `entityInsideAContainerIsFoundInTheArguments`.
