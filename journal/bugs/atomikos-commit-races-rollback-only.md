# Atomikos's `commit()` leaves keys locked if it races with `setRollbackOnly`

Status: open
Rank: 3
Scripts: none

**Found by:** a model that read the manual and the journal of 0.3.0.

Atomikos's `commit()` completes nothing if it races with `setRollbackOnly`. It throws `IllegalStateException`, and the keys stay locked until `rollback()`. [journal/bugs/atomikos-concurrent-rollback-only-keeps-thread.md](../../journal/bugs/atomikos-concurrent-rollback-only-keeps-thread.md).

Observed. `rollbackCompletesAnAtomikosCommitThatRacedWithSetRollbackOnly` tests the workaround. Untried and rejected: wrap each transaction object.
