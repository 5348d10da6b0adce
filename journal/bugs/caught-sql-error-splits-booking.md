# A caught SQL error splits a booking between xalog and PostgreSQL

Status: open, in part
Scripts: clients11/caught-sql-error-splits-booking

- **Found by:** a model tester, on real processes.
- **Symptom:** A booking catches an SQL error without a savepoint, and commits. xalog's half commits, PostgreSQL's is gone, and the caller gets `HeuristicMixedException`. Under Narayana with PostgreSQL first, it was a regression of [the fix of a reversed commit](narayana-busy-database-branch-rolls-back-nodes.md).
- **Cause:** In an aborted transaction, `PREPARE TRANSACTION` rolls back without an error, and pgjdbc 42.7.11 and 42.7.15 vote to commit.
- **Fix:** Narayana reverses a running transaction again if its first commit fails with SQLSTATE 42704, which a busy branch or a shutdown does not return. Cost, as in 0.2.0: if an operator has committed that branch between its prepare and its commit, the others still roll back.
- **Still open:** The other orders, Atomikos, and a crash between the decision and its reversal. The vote is false, and XA has no other call that shows it. `autosave=always` in the JDBC URL avoids the bug, and the manual requires it or a rollback.
- **Options that lost, by reading:** Checking each vote with `recover` before the decision needs a resource that lists a branch of a live session, which XA does not promise; the pools' wrappers hide which resource is PostgreSQL, and pgjdbc 42.7.11 [then fails the commit](narayana-auto-commit-off-blocks-recovery.md) without auto-commit. Committing the databases first covers only one of them, and no crash.
- **Left to try:** Before the first prepare, in `HistorySynchronization` and `CoordinatorObserver`, roll back if pgjdbc's connection has the transaction state `FAILED`. That needs no query, but reflection through each wrapper's `XAResource` field to `PGXAConnection.conn`. It was not built, for lack of time.
- **Test:** `DatabaseBranchTest.caughtErrorInTheFirstParticipantRollsBackTheNode` and `caughtErrorWithAutosaveCommitsBothParticipants`. `knownBugCaughtErrorSplitsTheBooking` shows the other order under Narayana, and both under Atomikos.
