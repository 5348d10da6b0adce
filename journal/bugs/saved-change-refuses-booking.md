# A booking is refused for an entity change that is already saved

Status: open
Rank: 3
Scripts: entities/saved-change-refuses-booking

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** valid use is refused; nothing is lost. A regression of 9c71fdad.

**Promise:** docs/spring-boot.md refuses only a transaction that "would drop a change", and gives a merge as the remedy. `@RetryTransaction` retries a lock conflict.

**Trigger:** default settings.
- `label-then-retry`: a transaction creates a bidirectional `@OneToOne`, sets both sides, and commits. The request then books *another* order by ID with `@RetryTransaction`, and has a lock conflict.
- `label-then-book`: the same, after any rollback instead of the conflict.
- `merge-then-clear`: after a rollback, a booking merges its entity with `save`, and then runs a `@Modifying(flushAutomatically = true, clearAutomatically = true)` query.

**Got:** `UnexpectedRollbackException`: "would commit without the change to OrderRow.label" (or `.slots`).

**Runs:** 2 of 2 on Spring Boot 3.5. With `--control` (no label, no query), all succeed.

**0.3.0:** no: all three succeed.

**Cause:** Hibernate writes no update for the `mappedBy` side, so its loaded state keeps the old value after the commit, and `HibernateEntities` reads that as a change. In the third variant the flushed copy has left the session before `findDroppedChange` looks for it. `add-line-in-inner`, a case of the tester's survey, is also refused, for adding an explicitly persisted child to a suspended parent's `mappedBy` list without cascade.

**Suggested fix:** omit the properties that no flush writes: inverse associations without cascade or orphan removal, and columns that are not updatable. Record a merge when it happens.

**Test:** [`reproductions/entities/saved-change-refuses-booking`](../../reproductions/entities/saved-change-refuses-booking/run), which is expected to fail.
