# One sold-out order makes the starter refuse every later booking of the request

Status: open
Rank: 3
Scripts: entities/failed-booking-refuses-later-bookings

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** valid use is refused; nothing is lost. A regression of 9c71fdad. journal/spring-entity-changes.md names this cost, but the changelog says only that a booking "that changes a detached or suspended entity" is refused, and these change none.

**Promise:** docs/spring-boot.md's remedy, and the exception's: "load the entity inside the transaction that changes it". Every booking here does that.

**Trigger:** default settings. A controller lists five orders, and calls a `@Transactional` booking for each ID, which calls `findById`, changes the order and writes to a store. The first is sold out and rolls back; the controller continues.

**Got:** 0 of the 4 other bookings succeed. Each gets `UnexpectedRollbackException` for the *first* order's `slots`, whose change was rolled back on purpose.

**Runs:** 2 of 2 on Spring Boot 3.5. With `--control` (none sold out), all succeed.

**0.3.0:** no: 4 of 4 succeed, with both halves.

**Cause:** the baseline of a detached entity is its state before the failed transaction, so that transaction's change counts against all later ones. Under open-in-view, `findById` returns the instance that the listing loaded.

**Suggested fix:** the baseline exists to catch a manual retry that sets the same value. Count an unchanged leftover only against a transaction that repeats the failed one's method or writes one of its keys. At least document the case, and a remedy that works (list only IDs, or disable open-in-view).

**Test:** [`reproductions/entities/failed-booking-refuses-later-bookings`](../../reproductions/entities/failed-booking-refuses-later-bookings/run), which is expected to fail.
