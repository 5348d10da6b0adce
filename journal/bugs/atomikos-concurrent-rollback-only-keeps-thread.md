# Under Atomikos, commit() completes nothing if another thread calls setRollbackOnly

Status: fixed
Scripts: java20/atomikos-concurrent-rollback-only-keeps-thread

- **Found by:** a model tester, on real processes. The tester saw the same with 0.2.0.
- **Symptom:** `setRollbackOnly` runs within microseconds of the start of `commit()`. That throws `IllegalStateException`, the keys stay locked, and the thread stays in the transaction. No wrong outcome was seen.
- **Cause:** Atomikos's `CompositeTransactionImp` throws if its state handler has changed since the commit read it.
- **Fix:** The client [repeats the commit](atomikos-commit-races-rollback-only.md).
- **Test:** `DatabaseBranchTest.atomikosCommitThatRacedWithSetRollbackOnlyRollsBack`.
