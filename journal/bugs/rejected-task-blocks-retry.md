# A rejected `@Async` task blocks its booking for the retry timeout

Status: fixed
Scripts: none

- **Found by:** a model that tested [the observation of `@Async` tasks](retry-repeats-commit-of-pool-thread.md), which caused it. 0.3.0 does not have it.
- **Symptom:** A booking caught the `TaskRejectedException` of a full executor, and then met a lock. It blocked for 10 s and failed without a retry.
- **Cause:** The retry waited for each decorated task, and a rejected one never runs.
- **Fix:** A retry [no longer waits for a queued task](async-bookings-starve-their-executor.md), and a task for which a `ThreadPoolTaskExecutor` has thrown does not count as queued. Other rejections [prevent the retry](pending-task-prevents-retry.md).
- **Test:** `AsyncRetryTest.bookingIsRetriedAfterItsTaskWasRejected`, which failed without the fix.
