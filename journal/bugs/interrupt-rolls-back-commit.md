# An interrupt rolls back a commit on healthy nodes if the transaction has deferred writes

Status: fixed
Scripts: fleet/interrupt-rolls-back-commit

- **Found by:** a model tester, on real processes.
- **Symptom:** A thread that was interrupted after its last operation got `RollbackException`, if the transaction had a JTA synchronization or deferred writes on two stores.
- **Cause:** Every `Execute` without a completion was interruptible, and the commit itself sends deferred writes in such requests.
- **Fix:** The requests that end a deferral for the manager, or acquire deferred locks for a vote, ignore an interrupt and keep its status. Those that precede a nested transaction's operation remain interruptible.
- **Cost:** An interrupted commit can wait for a lock, for up to the lock timeout, as a vote does.
- **Test:** `WriteBufferingTest.interruptionDoesNotEndACommitOfDeferredWrites`.
