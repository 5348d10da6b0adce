# If a booking merges the detached entity and changes the managed copy, the next `save` undoes the booking

Status: fixed
Scripts: merges/merge-in-booking-lets-save-undo-it

**Found by:** a model tester, on real processes.

**Severity:** loss (an acknowledged, split booking), from plain use without concurrency. A regression since 0.3.0, which e4a8619a misses.

**Trigger:** the starter, open-in-view, and an entity without `@Version`.

```java
OrderRow order = orders.findById(id).orElseThrow();
try { bookings.takeSlot(firstChoice); } catch (ConditionFailedException soldOut) { }
bookings.bookOrder(order);  // @Transactional: increment, then orders.save(order).slots++
order.status = "confirmed";
orders.save(order);
```

**Got:** success, with 1 slot on xalog and 0 in PostgreSQL. Two such bookings without the last `save` leave 2 and 1. With `--control` (no sold-out booking), the counts are equal.

**Runs:** every run, on Spring Boot 3.5.16 and 4.1.0.

**0.3.0:** no: the counts are equal.

**Cause:** `EntityChangeCheck.checkChanges` calls `markOutdated` only if the booking has not merged the instance.

**Fix,** by the tester: the properties are marked as outdated after a merge too.

**Test:** `mergeThatWouldUndoABookingOfTheMergedCopyIsRefused`, which failed without the fix.
