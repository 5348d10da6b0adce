# Atomikos's `commit()` leaves keys locked if it races with `setRollbackOnly`

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Atomikos's `commit()` completes nothing if it races with `setRollbackOnly`. It throws `IllegalStateException`, and the keys stay locked until `rollback()`. [journal/bugs/atomikos-concurrent-rollback-only-keeps-thread.md](../../journal/bugs/atomikos-concurrent-rollback-only-keeps-thread.md).

Observed. The expected failure `knownBugAtomikosCommitThatRacedWithSetRollbackOnlyNeedsARollback` also tests the workaround.

No fix was built. By reading, `TransactionStateHandler.commit` throws at its first statement, before any synchronization, participant or listener, and its classes are package-private. So only a wrapper of each JTA transaction's `CompositeTransaction` could repeat the commit, and `resume` and the pool compare and cast that object.
