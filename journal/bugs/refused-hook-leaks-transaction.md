# After a `beforeCommit` hook throws a `TransactionException`, the thread's later bookings return success and never commit

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** A `beforeCommit` hook called a `REQUIRES_NEW` method whose commit threw `UnexpectedRollbackException`. The outer JTA transaction stayed active on its Tomcat thread, and 3 of 30 later bookings joined it, were acknowledged and were lost. 0.3.0 does the same after a rollback-only inner transaction; the refusal of an inner merge added a trigger.
- **Cause:** Spring's `processCommit` treats every `TransactionException` as a failure of the JTA commit, also one from a hook, and completes the transaction without a rollback.
- **Fix:** Each transaction that Spring begins gets `OpenTransactionRollback` as its first synchronization, also under an application's own manager. It rolls back if the thread still has that same JTA transaction, before another `afterCompletion` hook can join it.
- **Option that lost, by reading:** `TransactionExecutionListener.afterRollback` runs after those hooks, and not at all for another `TransactionException`, such as the one of `Propagation.NEVER`.
- **Cost:** One synchronization for each transaction; not measured.
- **Test:** `CompletionHookTest`: `innerRollbackInBeforeCommitRollsBackTheTransaction`, `otherTransactionExceptionInBeforeCommitRollsBackTheTransaction`, `afterCompletionHookDoesNotJoinTheFailedTransaction` and `failedHookOfAnInnerTransactionLeavesTheOuterOneActive`.
