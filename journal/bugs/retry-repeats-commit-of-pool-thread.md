# Retried work commits twice if it commits on an existing thread

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** Retried Java work commits twice if it commits on an existing thread, such as a pool's, or without a xalog branch under an unregistered manager, and then fails retryably. A plain `ExecutorService` inside `@RetryTransaction` suffices. The Python and Rust helpers see only their own thread or task.
- **Tried:** [Two fixes](retry-repeats-unobserved-transaction.md) cover the threads that the work creates.
- **Also tried:** Letting every running attempt observe the branches of all threads that belong to no attempt. That prevented the second commit. But beside one thread that committed an unrelated key in a loop, only 2 of 100 calls were retried after a backoff of 10 ms. It was undone.
- **Proof:** In run A, the work hands a task to a pool's thread, which commits. In run B, another request hands it the same task at the same moment. The client gets the same calls on the same threads, and only B permits a retry. Refusing a retry after any commit in the JVM would be safe in both, but ends nearly all retries under load, which the manual promises.
- **Fixed for `@Async` and Spring's executors:** `ExecutorObserver` wraps the decorator of each `ThreadPoolTaskExecutor` and `SimpleAsyncTaskExecutor` bean with `Retries.observeTask`, which carries the attempt to the task. A queued task may commit later, so it [prevents the retry](pending-task-prevents-retry.md); waiting for it [starved the executor](async-bookings-starve-their-executor.md). Schedulers are omitted, and so are executors with their own queue, which may cast its tasks, and those whose decorator is replaced after the startup. `AsyncRetryTest` failed without the fix.
- **Workaround:** Commit on the work's own thread, use one of those executors, or make the task idempotent.
- **Test:** The expected failure `RetriesTest.knownBugWorkIsRepeatedAfterACommitOnAnExistingThread`. It replaces a test that asserted the second commit.
