# Retried Java work repeats a transaction that has committed

Status: fixed
Scripts: java/retry-repeats-postgres-commit, clients1/retry-repeats-commit-of-worker-thread

- **Found by:** two model testers.
- **Symptom:** A read failed retryably after the commit, and one call left 11 rows in PostgreSQL, or a charge of 21,600 instead of 1,800 from a worker thread.
- **Cause:** "No xalog branch of this thread is committing" counted as "nothing has committed". That missed other resources, branches of other threads, and a write in the caller's transaction.
- **Fix:** A retry needs proof that every transaction and branch that the thread used has rolled back. Narayana reports them through a `ThreadSetup`. Atomikos has no event, so its `CompositeTransactionManager` is wrapped. Under any manager, a read-only vote forbids a retry unless a sibling has rolled back. Atomikos calls a failed one-phase commit COMMITTED, so the branch's rollback outranks that. Refusing a retry after every `HeuristicMixedException` lost, because Atomikos throws it for an undelivered rollback too. Cost: no retry after an inner read-only transaction has committed. A transaction that the work's thread never joins stays invisible, as does one without a xalog branch under another manager; the manual says so.
- **Test:** `TransactionManagerTest.retriesDoNotRepeat*` under both managers; `RetriesTest.workIsNotRepeatedAfterAReadOnlyVote` and the next test.
