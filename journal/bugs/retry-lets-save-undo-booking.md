# After a retry, the controller's `save` overwrites the booking's committed row

Status: fixed
Scripts: changes/retry-lets-save-undo-booking

- **Found by:** a model tester, on real processes.
- **Symptom:** Under open-in-view, a controller loaded an order, called a `@RetryTransaction` booking by ID, and saved the order. With 4 clients, about 260 of 320 acknowledged bookings were on xalog only. Other controllers returned stale values, or failed on a lazy collection after the commit. A regression of 8ecf2664.
- **Cause:** A call was retried if its failed attempt had changed no earlier entity. But that rollback had detached the controller's instance, the next attempt changed a new one, and the merge wrote the old values over it.
- **Fix:** The rule is removed. A call runs once, outside `Retries`, if a bound or suspended `EntityManager` of the thread has an entity or proxy, or if a rollback has detached one from it. Nothing is compared, and the check of transactions without xalog after a retry is gone with its cause.
- **Options that lost:** Refusing a repeated attempt that writes a detached row leaves the failure on a lazy collection. Two refinements of this rule have now lost data.
- **Cost:** It reopens [a lesser bug](second-booking-is-not-retried.md).
- **Test:** `EntityChangeTest.noRetryLeavesTheControllerWithAStaleEntity`. `bookingIsRetriedBesideAnUnchangedEarlierEntity` became that bug's expected failure.
