# On Spring Boot 4, a `REQUIRES_NEW` transaction in a completion hook fails without open-in-view

Status: fixed
Rank: 3
Scripts: none

- **Found by:** a run of the starter's entity tests on Spring Boot 4.2.0 with Hibernate 7.4.15.
- **Symptom:** After a transaction with JPA, a `REQUIRES_NEW` transaction in `afterCommit` or `beforeCompletion` throws "No EntityManager available". In `beforeCompletion`, Spring only logs that.
- **Cause:** Spring 7 removes an `EntityManager` from its holder when it closes it, and the check read each suspended holder.
- **Fix:** An empty holder counts as closed. A completing transaction keeps its `EntityManager`s for its hooks, because [they have yet to flush](completion-hook-booking-is-overwritten.md).
- **Test:** `InnerUpdateTest.bookingMayFollowTheCommitOfAnEntityChangeWithoutOpenInView` and the two tests of `beforeCompletion` without open-in-view failed without the fix on that version. The build runs them only on Spring Boot 3.5.
