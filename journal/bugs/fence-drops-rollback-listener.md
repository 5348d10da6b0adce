# A retry refuses the transaction of an asynchronous rollback listener

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes. [An earlier fix](async-bookings-starve-their-executor.md) caused it, and 0.3.0 does not have it.
- **Symptom:** An `@Async @TransactionalEventListener(AFTER_ROLLBACK)` recorded a refund in a transaction. Five bookings returned OK after 25 rollbacks, and no refund existed.
- **Cause:** `TaskFence` refused a failed attempt's tasks on the premise that the retry submits its own. A successful attempt does not call a rollback listener.
- **Fix:** [The fence is deleted](fence-refuses-tasks-of-other-requests.md). The listener commits, and the booking is not retried.
- **Regression:** [Such bookings lose their retries](pending-task-prevents-retry.md).
- **Test:** `AsyncRetryTest.queuedTaskCommitsOnceAndPreventsTheRetry`, with `submitsAfterRollback`.
