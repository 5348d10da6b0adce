# With open-in-view, a booking commits on xalog and drops its change to an entity

Status: fixed
Scripts: spring/open-in-view-splits-booking

- **Found by:** a model tester, on real processes.
- **Symptom:** A controller loads an entity, and a `@Transactional` method changes it without calling JPA. All of 10 bookings returned success, and none reached PostgreSQL. Open-in-view is Spring Boot's default.
- **Cause:** Under JTA, Spring joins the request's `EntityManager` to a transaction only at its next use, so Hibernate never flushed.
- **Fix:** A listener on the manager joins each such `EntityManager` when a transaction begins, as `JpaTransactionManager` does. For a transaction that JTA began, the first `getSession` does it. The script passes on Spring Boot 3.5 and 4.2.
- **A second split:** A rollback clears the `EntityManager`, so `@RetryTransaction` would repeat the work on a detached entity and commit only xalog's half. [The rule for entities](../spring-entity-changes.md) covers that, and the splits that this join caused.
- **Options that lost:** Joining only in `getSession`: an inner `REQUIRES_NEW` booking would then flush the outer transaction's changes. Refusing open-in-view would refuse the default. Retrying unless an argument is a managed entity misses one inside another object.
- **Cost:** Those lost retries, and a dirty check in each transaction of a request. A transaction without xalog now flushes too. Hibernate's native `OpenSessionInViewFilter` is [not covered](hidden-data-source-commits-alone.md).
- **Test:** In `DatabaseSafetyTest`, `bookingFlushesAnEntityThatTheRequestHasLoaded`, `transactionThatJtaBeganFlushesAnEntityThatTheRequestHasLoaded`, `innerBookingDoesNotFlushTheEntitiesOfTheOuterTransaction` and `bookingIsRetriedUnlessTheRollbackHasDetachedTheCallersEntities`.
