# Under Atomikos, a thread that has resumed a transaction cannot use its session as a worker

Status: fixed
Scripts: none

- **Found by:** a model that tested sessions on worker threads. 0.3.0 has it too.
- **Symptom:** A pool's thread resumed and suspended a transaction. After the owner had resumed it, that thread's use of the session threw `IllegalStateException`. Narayana accepted it.
- **Cause:** Atomikos calls `start(TMRESUME)` on the resuming thread, which `SessionBranches` then took for the enlisting thread. That one is refused outside the transaction.
- **Fix:** A resumption by a thread inside the transaction restores the suspended association with its original enlisting thread.
- **Test:** `TransactionManagerTest.threadThatHasResumedATransactionRemainsAWorker`, which failed under Atomikos without the fix.
