# Any other update of the same property lets a booking commit without its entity change

Status: open
Rank: 1
Scripts: entities/other-update-hides-dropped-change

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** loss (an acknowledged, split booking). A gap in 9c71fdad, not a regression.

**Promise:** promise (a), and docs/spring-boot.md: the starter "rolls back a transaction that has written to a store, before any vote, if it would drop a change".

**Trigger:** plain use. A booking runs `order.slots++` on a detached or suspended entity, which is the case that the fix refuses. Its `EntityManager` also has an unmodified copy of that row, and another transaction has updated `slots` since the entity was loaded:
- `book-twice-after-rollback`: an earlier booking of the request, after a rollback.
- `book-suspended-twice`: an earlier `REQUIRES_NEW` booking.
- `book-detached-slowly`: a concurrent request.

**Got:** success, with 2 slots on xalog and 1 in PostgreSQL, in all three.

**Runs:** 2 of 2 on Spring Boot 3.5. With `--control` (no other update), all three are refused.

**0.3.0:** yes, all three.

**Cause:** `HibernateEntities.State.findDroppedChange` compares the managed copy with the *detached entity's* baseline. A copy that was merely loaded after another commit differs from it, and counts as merged.

**Suggested fix:** accept a property only if this transaction has changed it in the copy: compare with the copy's own values at its load or at the transaction's begin. Or record merges with a Hibernate listener, which would also fix `merge-then-clear` in ../saved-change-refuses-booking.

**Test:** [`reproductions/entities/other-update-hides-dropped-change`](../../reproductions/entities/other-update-hides-dropped-change/run), which is expected to fail.

The promises:

- (a) A transaction with a second resource or several per-store resources commits in two phases under the manager's XID, and only that JVM's log and name can finish it.
