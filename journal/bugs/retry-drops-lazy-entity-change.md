# `@RetryTransaction` commits a booking without its change to a lazily loaded entity

Status: open
Rank: 1
Scripts: entities/retry-drops-lazy-entity-change

**Found by:** a model tester, on real processes. No fix has been tried.



**Severity:** loss (an acknowledged, split booking). A regression of 9c71fdad: its parent makes one attempt and reports `LOCK_CONFLICT`.

**Promise:** promise (a), and journal/spring-entity-changes.md: a transaction "commits only if no entity that the thread has loaded has a change that this commit omits". docs/spring-boot.md excludes an entity that a transaction loaded before its own rollback, but here the starter itself rolls back and retries, and the application never sees a failure. The second variant is outside that exclusion: the entity precedes the call.

**Trigger:** default settings and a lock conflict. A controller loads a `Cart` into a request-scoped bean. A `@RetryTransaction` method without arguments writes to a store and:
- `book-cart`: sets a property of `cart.order`, a lazy `@ManyToOne`.
- `tag-cart`: adds a string to a lazy `@ElementCollection` set of an order that the controller has loaded, and flushes.

**Got:** in each variant, 5 of 5 bookings return success and are on xalog, and none is in PostgreSQL.

**Runs:** 2 of 2 on Spring Boot 3.5. With `--control` (no conflict), all are complete.

**0.3.0:** yes, its client splits too. The earlier fix for open-in-view had closed this.

**Cause:** `RetryInterceptor` and `EntityChangeCheck` know only the entities that were loaded when the call began. The first attempt initializes the proxy, the rollback detaches its target, and the next attempt changes an entity that neither tracks. For the collection, the baseline has no elements, so `CollectionValue` compares only the dirty flags. The flush clears that flag, and the retry's `add` of the same element does not set it.

**Suggested fix:** make no further attempt if a failed one has initialized a proxy or collection of an earlier entity; or track those targets too, with their values as loaded, before Hibernate clears the session.

**Test:** [`reproductions/entities/retry-drops-lazy-entity-change`](../../reproductions/entities/retry-drops-lazy-entity-change/run), which is expected to fail.

The promises:

- (a) A transaction with a second resource or several per-store resources commits in two phases under the manager's XID, and only that JVM's log and name can finish it.
