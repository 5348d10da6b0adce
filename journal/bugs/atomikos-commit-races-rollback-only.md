# Atomikos's `commit()` leaves keys locked if it races with `setRollbackOnly`

Status: fixed
Scripts: none

- **Found by:** a model that read the manual and [the journal](atomikos-concurrent-rollback-only-keeps-thread.md) of 0.3.0.
- **Symptom:** `commit()` throws `IllegalStateException`, the thread stays in the transaction, and the keys stay locked until `rollback()`.
- **Cause:** `TransactionStateHandler.commit` throws at its first statement if `setRollbackOnly` has replaced the handler since the call read it. So does `rollback`.
- **Fix:** The JTA transaction gets a proxy of its `CompositeTransaction`, which repeats such a call once. The caller then gets `RollbackException`. `resume` unwraps the proxy, and the pool never sees it.
- **Cost:** A reflective call for each use; not measured. By reading, a directly enlisted resource no longer shares a branch with a pooled connection of the same database.
- **Test:** `DatabaseBranchTest.atomikosCommitThatRacedWithSetRollbackOnlyRollsBack`, which failed without the fix.
