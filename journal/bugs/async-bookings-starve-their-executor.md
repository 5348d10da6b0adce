# Retried `@Async` bookings block their executor while they wait for their own tasks

Status: fixed
Scripts: none

- **Found by:** a model that tested [the observation of `@Async` tasks](retry-repeats-commit-of-pool-thread.md), which caused it. 0.3.0 does not have it.
- **Symptom:** 24 bookings ran on Spring Boot's 8 task threads, each submitted an empty `@Async` notification, and their key was locked for 1 s. No task ran for 10 s, and 8 bookings failed.
- **Cause:** A retry waited for its attempt's tasks, which were queued behind the waiting threads.
- **Fix:** A retry never waits. It is omitted if a task's transaction is active or may have committed. Otherwise it closes the attempt's `TaskFence`: the remaining tasks still run, but beginning a transaction throws, because the retry submits its own. A compare-and-set on the count of their transactions orders the two. New threads do not inherit a fence, so it cannot affect a pool's unrelated tasks. All 24 bookings now commit in 1.5 s.
- **Rejected:** Omitting the retry beside any unfinished task would fail these bookings too. Running a queued task on the retrying thread would run a rejected one. Skipping it would never complete its future.
- **Cost:** A task of a retried attempt fails with an `IllegalStateException` at its next transaction, even a read-only one, and even if the retry does not submit it again.
- **Tests:** `AsyncRetryTest.bookingIsRetriedWhileItsTaskIsQueued` and `AtomikosTest.taskOfARetriedAttemptCannotBeginATransaction`, which failed without the fix. The first replaces cases that required the wait, and also asserts one commit.
