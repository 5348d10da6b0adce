# After a retry by `Retries.runTransaction`, the controller's `save` overwrites the booking's committed row

Status: fixed
Scripts: voters/retries-helper-lets-save-undo-booking

**Found by:** a model tester, on real processes.

**Severity:** loss (an acknowledged, split booking), from plain use. A regression since 0.3.0, which 847708ea fixes only for `@RetryTransaction`.

**Trigger:** the starter, open-in-view (Spring Boot's default), an entity without `@Version`, and one lock conflict.

```java
OrderRow order = orders.findById(id).orElseThrow();
// bookOrderOnce is @Transactional: getForUpdate, increment, then findById(id).slots++
Retries.runTransaction(Duration.ofSeconds(10), () -> bookings.bookOrderOnce(id, sailingId));
order.status = "confirmed";
orders.save(order);
```

**Got:** every request succeeds. With 4 clients on one sailing and no fault, 245 to 263 of 321 bookings have 1 slot on xalog and 0 in PostgreSQL. The same happens if the inner method has `@RetryTransaction`.

**Runs:** every run, on Spring Boot 3.5.16 and 4.1.0. `--control` (no conflict): 0 splits.

**0.3.0:** no: all succeed, and none is split. The parent of 9ced498c has it.

**Cause:** that of `changes/retry-lets-save-undo-booking`. The starter joins the request's `EntityManager` when the transaction begins, so the hidden rollback detaches `order`. The second attempt changes a new instance, and the merge writes the stale `slots=0`. Only `RetryInterceptor` calls `mayHaveEarlierEntities`.

**Fix,** by the tester: the starter registers a check with `Retries`. Work that begins a JTA transaction beside an earlier entity runs once, and waits for its locks.

**Test:** `retriesAroundTheBookingLeaveTheControllerWithNoStaleEntity`, which failed without the fix.
