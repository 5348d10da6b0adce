# After a sold-out booking and its fallback, the controller's `save` overwrites the booking's committed row

Status: fixed
Scripts: voters/fallback-lets-save-undo-booking

**Found by:** a model tester, on real processes.

**Severity:** loss (an acknowledged, split booking), from plain use without concurrency. A regression since 0.3.0, older than this batch. The rollback is visible to the caller, and the merge follows JPA's rules, so a lower rank is arguable.

**Trigger:** the starter, open-in-view, and an entity without `@Version`.

```java
OrderRow order = orders.findById(id).orElseThrow();
try { bookings.takeSlot(firstChoice); } catch (ConditionFailedException soldOut) { }  // uses only xalog
bookings.bookOrderOnce(id, secondChoice);  // increment, then findById(id).slots++
order.status = "confirmed";
orders.save(order);
```

**Got:** success, with 1 slot on xalog and 0 in PostgreSQL. With `--control` (no sold-out booking), both have 1.

**Runs:** every run, on Spring Boot 3.5.16.

**0.3.0:** no: both have 1, because a transaction without a JPA call detaches nothing. The parent of 9ced498c has it.

**Cause:** that of `retries-helper-lets-save-undo-booking`, whose patch does not cover it. The rollback detaches `order`, the fallback changes a new instance, and the merge writes the stale `slots=0`. The saving transaction has no xalog branch, so nothing checks it.

**Fix,** by the tester: after a booking, the starter marks the properties that it wrote as outdated in each detached instance of that row. A transaction that merges one of them unchanged rolls back.

**Test:** `mergeThatWouldUndoTheBookingAfterARollbackIsRefused`, which failed without the fix.
