# After a `REQUIRES_NEW` booking, the controller's `save` overwrites the booking's committed row

Status: fixed
Scripts: merges/save-undoes-requires-new-booking

**Found by:** a model tester, on real processes.

**Severity:** loss (an acknowledged, split booking), from plain use without a rollback or concurrency. A regression since 0.3.0, which e4a8619a does not cover. The update follows JPA's rules, so a lower rank is arguable.

**Trigger:** the starter, open-in-view, and an entity without `@Version` or `@DynamicUpdate`.

```java
OrderRow order = orders.findById(id).orElseThrow();
facade.placeOrder(id);  // @Transactional, uses only xalog; calls a REQUIRES_NEW booking: increment, findById(id).slots++
order.status = "confirmed";
orders.save(order);
```

**Got:** success, with 1 slot on xalog and 0 in PostgreSQL. The same happens if the booking runs in an `afterCommit` hook, which is the position of a `@TransactionalEventListener`. With `--control` (no outer transaction), both have 1.

**Runs:** every run, on Spring Boot 3.5.16 and 4.1.0.

**0.3.0:** both have 1. It splits only if the outer transaction has made a JPA call.

**Cause:** the starter joins the request's `EntityManager` to the outer transaction, so the booking gets a new one and changes another instance. `order` stays managed with `slots=0`, and its `UPDATE` writes every column. `checkChanges` marks outdated properties only in detached entities, and checks only merges.

**Fix:** an inner booking marks the properties that it has written as outdated in the suspended instances of that row. A later transaction that writes the row beside such an instance rolls back, [until a `refresh`](assignment-hides-outdated-entity.md).

**Test:** `updateOfAnEntityFromBeforeAnInnerBookingNeedsARefresh`, which failed without the fix.
