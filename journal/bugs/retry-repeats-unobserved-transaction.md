# Retried Java work can repeat a transaction that the client cannot observe

Status: fixed; the rest is outside the fault model
Scripts: java8/retry-misses-begun-transaction

- **Found by:** a model, while it fixed [other repeated commits](retry-repeats-postgres-commit.md).
- **Symptom:** the work commits a separate transaction on another thread, or one without a xalog branch under an unregistered manager, and then fails retryably. That transaction commits again. The manual forbids both.
- **Cause:** `Retries` observed its own thread, and only through branches and registered managers.
- **Fix:** an inheritable thread-local variable also reports the transactions of the threads that the work creates. That was rejected at first because it ties a pool's new thread to the work for ever; the tie now ends with the attempt. Cost: no retry if such a thread commits unrelated work meanwhile.
- **Outside the fault model:** a thread that existed before. In execution A, the work hands a task to a pool's thread, which commits. In B, another request hands it the same task at the same moment. The client gets the same calls on the same threads, and only B permits a retry. Refusing a retry after any commit in the JVM would end all retries under load. Likewise, an unregistered manager makes no call to the client, whether or not it commits.
- **Test:** `RetriesTest.workIsNotRepeatedAfterACommitOnAThreadThatItCreated`; `TransactionManagerTest.retriesDoNotRepeatATransactionOfAThreadThatTheWorkCreated`. The rest is [an open bug](retry-repeats-commit-of-pool-thread.md).
- **Fixed later:** a model tester showed that a created thread's transaction, local or Narayana's, was observed only from its first operation, so one that had merely begun when the work failed committed twice. A branch now reports itself when it is created, and Narayana's `CheckedActionFactory` reports each `begin()`. Refusing a retry while such a thread lives lost, because a pool that the work creates would then end its retries. Tests: `RetriesTest.workIsNotRepeatedWhileAThreadThatItCreatedHasBegunATransaction`, `TransactionManagerTest.retriesRequireTheRollbackOfATransactionThatACreatedThreadHasOnlyBegun`.
