# A retried booking makes the tasks of other requests lose their transactions

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes. [An earlier fix](async-bookings-starve-their-executor.md) caused it, and 0.3.0 does not have it.
- **Symptom:** A booking's first attempt filled an asynchronous cache, or started a shared batch writer, and then met a lock conflict. Other requests returned OK, but all 13 rows that their tasks should have written were missing.
- **Cause:** A retry closed the failed attempt's `TaskFence`, which refused every later transaction of its tasks, and of the tasks that those submitted. The client cannot tell for which request a task works.
- **Fix:** The fence is deleted, and no task is refused. A failed attempt is not retried while one of its tasks is queued or running, or if one has committed. Its exception then has a suppressed one with that reason.
- **Regression:** [Such bookings lose their retries](pending-task-prevents-retry.md).
- **Test:** `AsyncRetryTest.runningTaskCanSubmitATransactionAfterItsAttemptHasFailed`.
