# Only a request's first booking is retried

Status: closed; a [stated limit](../../docs/spring-boot.md#retries)
Rank: 4
Scripts: starter/second-booking-is-not-retried

- **Found by:** a model tester, on real processes, while checking [the fix for open-in-view](open-in-view-splits-booking.md).
- **Symptom:** Under open-in-view, a second `@RetryTransaction` call is not retried, although it loads its own entity. It waits for its locks; after a deadlock or a lost connection it rolls back, and the caller gets the failure. The same holds in a hook that follows a commit, where Spring may only log that failure, and beside a suspended transaction's entities. A regression.
- **Cause:** Any earlier entity of the thread disables the retries, including those of the first call.
- **Tried:** Ending the retries only once an attempt had changed an earlier entity [missed lazy values](retry-drops-lazy-entity-change.md). Also ending them once it had initialized a proxy or collection (8ecf2664) [left the caller with a stale entity](retry-lets-save-undo-booking.md), and [failed bookings that would have waited](retry-annotation-fails-validated-bookings.md). Both split bookings, and were undone.
- **Why no comparison suffices:** The failed attempt's rollback detaches the earlier entities. Whether that does harm depends on what the caller does with them after the call.
- **Workaround:** Let the controller load only IDs, and call `EntityManager.clear` between bookings; or disable open-in-view.
- **Test:** The expected failure `EntityChangeTest.knownBugBookingIsNotRetriedBesideAnUnchangedEarlierEntity`.

The same holds for `Retries` beside an earlier entity. With 16 clients on one sailing, a model tester saw 28 to 269 of 320 such bookings fail, and none with 0.3.0.
- **Resolution:** One attempt beside an earlier entity is a rule since [the removal of the entity tracking](../spring-jpa-parity.md). The caller gets the failure, as it does without xalog, and nothing is split. `EarlierEntityTest` asserts it.
