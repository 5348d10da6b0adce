# The check of a stale merge misses a property that the caller has changed too, and a merge before a `clear`

Status: fixed
Scripts: merges/changed-property-passes-merge-check

**Found by:** a model tester, on real processes.

**Severity:** loss (an acknowledged, split booking), without concurrency. A regression since 0.3.0, which e4a8619a misses. The first case is close to the open `two-copies-of-an-entity-split-booking`, but has two transactions, so rank 2 is arguable.

**Trigger:** the starter, open-in-view, and an entity without `@Version`. The controller loads `order`, a sold-out booking rolls back, and the next booking runs `findById(id).slots++`. One of these transactions follows:

| Operation | Transaction | Slots on xalog and in PostgreSQL |
|---|---|---|
| `change-same-property` | A second booking: increment, `order.slots++`, `orders.save(order)` | 2 and 1 |
| `save-then-bulk-update` | `orders.save(order)`, then a `@Modifying(clearAutomatically = true)` query on that table | 1 and 0 |

Both succeed. With `--control` (no sold-out booking), the counts are equal.

**Runs:** every run, on Spring Boot 3.5.16 and 4.1.0.

**0.3.0:** no: the counts are equal.

**Cause:** `findOutdatedProperty` skips a changed property, although its new value derives from the stale one. In the second case, the query's automatic flush writes the merge without a `FLUSH` event, and `recordClear` then forgets the merge.

**Fix,** by the tester: every merge of an instance with an outdated property is refused, flushed or not.

**Cost:** so is a merge that overwrites that property on purpose.

**Test:** `mergeOfAChangeToAnOutdatedPropertyIsRefused`, which failed without the fix.
