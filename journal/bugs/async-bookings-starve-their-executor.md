# Retried `@Async` bookings block their executor while they wait for their own tasks

Status: fixed
Scripts: none

- **Found by:** a model that tested [the observation of `@Async` tasks](retry-repeats-commit-of-pool-thread.md), which caused it. 0.3.0 does not have it.
- **Symptom:** 24 bookings ran on Spring Boot's 8 task threads, each submitted an empty `@Async` notification, and their key was locked for 1 s. No task ran for 10 s, and 8 bookings failed.
- **Cause:** A retry waited for its attempt's tasks, which were queued behind the waiting threads.
- **Fix:** A retry never waits for a queued task, and is omitted while one is pending. Such bookings fail at their first conflict, which is [an open bug](pending-task-prevents-retry.md).
- **What failed:** Retrying at once, and refusing the transactions of the failed attempt's tasks. That lost the work of [other requests](fence-refuses-tasks-of-other-requests.md) and of [rollback listeners](fence-drops-rollback-listener.md).
- **Rejected:** Running a queued task on the retrying thread would run a rejected one. Skipping it would never complete its future.
- **Test:** `AsyncRetryTest.queuedTaskCommitsOnceAndPreventsTheRetry`, whose executor is blocked until the booking has ended.
