# A retried booking drops or repeats its change to the caller's entity

Status: fixed
Scripts: connectors/retry-drops-or-repeats-entity-change

- **Found by:** a model tester, on real processes.
- **Symptom:** After a lock conflict, xalog got one increment, and PostgreSQL none, or one for each attempt.
- **Cause:** `@RetryTransaction` repeated the call with an entity that the rollback had detached, and that still had the changes.
- **Fix:** It makes one attempt if an argument is an entity or a collection of them, or [if the request already has one](retry-drops-lazy-entity-change.md). The caller gets that attempt's failure.
- **Cost:** Those calls lose their retries. As before, a retried method must not change any other object that outlives an attempt.
- **Test:** In `DatabaseSafetyTest`, `bookingIsRetriedUnlessTheRollbackHasDetachedTheCallersEntities` and `bookingWithAnEntityAsItsArgumentIsNotRetried`.
