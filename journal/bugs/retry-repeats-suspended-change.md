# A retry inside `NOT_SUPPORTED` repeats its change to a suspended entity

Status: fixed
Scripts: changes/retry-repeats-suspended-change

- **Found by:** a model tester, on real processes.
- **Symptom:** A `@RetryTransaction` method incremented and merged an entity of a suspended transaction. After lock conflicts, it committed 1 slot on xalog and 6 in PostgreSQL. 0.3.0 does that too.
- **Cause:** The interceptor saw only the bound `EntityManager`s, and the outer scope had unbound this one.
- **Fix:** [The rule for earlier entities](retry-lets-save-undo-booking.md) includes the `EntityManager`s of the suspended transactions that `EntityChangeCheck` tracks: those that Spring began, and those that have enlisted xalog.
- **Options that lost:** Comparing the suspended entities after each attempt [misses lazy values](retry-drops-lazy-entity-change.md).
- **Cost:** Such a call [is not retried](second-booking-is-not-retried.md) even if it leaves those entities alone, also without open-in-view.
- **Test:** `EntityChangeTest.bookingThatChangesAndMergesASuspendedEntityIsNotRetried`.
