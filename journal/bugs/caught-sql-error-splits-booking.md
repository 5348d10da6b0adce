# A caught SQL error splits a booking between xalog and PostgreSQL

Status: fixed
Scripts: clients11/caught-sql-error-splits-booking

- **Found by:** a model tester, on real processes.
- **Symptom:** A booking catches an SQL error without a savepoint, and commits. xalog's half commits, PostgreSQL's is gone, and the caller gets `HeuristicMixedException`. Under Narayana with PostgreSQL first, it was a regression of [the fix of a reversed commit](narayana-busy-database-branch-rolls-back-nodes.md).
- **Cause:** In an aborted transaction, `PREPARE TRANSACTION` rolls back without an error, and pgjdbc 42.7.11 and 42.7.15 vote to commit.
- **Fix:** After the last synchronization and before the first prepare, under both managers, `PostgresBranches` follows each resource's fields to pgjdbc's connection, and rolls back if its transaction state is `FAILED`. That needs no query. On real processes, both orders roll back with DBCP 10.1.44, Agroal 2.5, 2.8 and 3.2, and Atomikos's pool; each of those split before. Cost: reflection on the driver, the pools and one more field of Atomikos. Under Narayana, any JTA synchronization now sends deferred writes before the first vote, and a transaction with PostgreSQL alone gets `RollbackException` too.
- **Not covered:** [A wrapper that reflection cannot follow](opaque-wrapper-hides-aborted-branch.md). [Proxies](aop-proxy-hides-aborted-branch.md) and [Atomikos's one-phase commit](atomikos-one-phase-commit-hides-rollback.md) have later fixes. For such a wrapper, the first fix stays: Narayana reverses a running transaction if its first commit fails with SQLSTATE 42704, which a busy branch or a shutdown does not return. It covers one order and no crash. Its cost, as in 0.2.0: if an operator has committed that branch between its prepare and its commit, the others still roll back.
- **Options that lost, by reading:** Checking each vote with `recover` before the decision needs a resource that lists a branch of a live session, which XA does not promise; the pools' wrappers hide which resource is PostgreSQL, and pgjdbc 42.7.11 [then fails the commit](narayana-auto-commit-off-blocks-recovery.md) without auto-commit. Committing the databases first covers only one of them, and no crash.
- **Test:** `DatabaseBranchTest.caughtErrorRollsBackTheBooking`, `caughtErrorInTheFirstParticipantRollsBackTheNode` and `caughtErrorWithAutosaveCommitsBothParticipants`.
