# Only a request's first booking is retried

Status: open
Rank: 4
Scripts: starter/second-booking-is-not-retried

- **Found by:** a model tester, on real processes, while checking [the fix for open-in-view](open-in-view-splits-booking.md).
- **Symptom:** Under open-in-view, a second `@RetryTransaction` call fails at its first lock conflict, although it loads its own entity. It rolls back, and the caller gets the failure. A regression.
- **Cause:** Any entity in the request's `EntityManager` disables the retries, including those of the first call.
- **Tried:** Ending the retries only once an attempt had changed an earlier entity. That comparison missed lazy associations and collections, and [split bookings](retry-drops-lazy-entity-change.md), so it was undone.
- **Suggested fix:** Retry if no earlier entity has changed and the failed attempt has initialized none of their proxies, collections or lazy properties.
- **Test:** In `DatabaseSafetyTest`, `knownBugBookingIsNotRetriedBesideAnUnchangedEarlierEntity`, whose assertion of a retry is expected to fail.
