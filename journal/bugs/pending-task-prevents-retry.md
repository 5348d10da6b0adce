# A booking is not retried while one of its `@Async` tasks is queued, or runs for long

Status: open
Rank: 4
Scripts: none

- **Found by:** the model that [deleted the task fence](fence-refuses-tasks-of-other-requests.md), which caused it. 0.3.0 retries such a booking, and repeats its task's commit.
- **Symptom:** A `@RetryTransaction` booking submits a task, even one without a transaction, and then fails retryably. If the task is still queued after the backoff, or outlasts the wait below, the caller gets the attempt's error, with a suppressed exception that names the reason. Nothing is lost or repeated. A task that an executor discards silently, or that a `SimpleAsyncTaskExecutor` rejects at its concurrency limit, counts as queued. So does a task that another request's work submits from a thread or task of the attempt.
- **Cause:** The client cannot tell whether a pending task will commit, and a retry would submit it again.
- **Narrowed:** The retry waits for running tasks, for up to a tenth of its timeout. Those already have their threads. `bookingIsRetriedAfterItHasWaitedForARunningTask` failed without that. The cost is that delay of the error beside a long task.
- **Tried:** Waiting for queued tasks too [starved their executor](async-bookings-starve-their-executor.md). Refusing their transactions lost the work of other requests, and of [rollback listeners](fence-drops-rollback-listener.md).
- **Workaround:** Submit the task after the commit, as an `AFTER_COMMIT` listener does.
- **Test:** `AsyncRetryTest.knownBugBookingIsRetriedWhileATaskWithoutATransactionIsQueued` is an expected failure.
