# With a TransactionSynchronizationRegistry, DBCP commits a statement of a rollback-only transaction

Status: open, in part
Scripts: none

- **Found by:** a model tester, on real processes, in [an earlier fix](dbcp-rollback-only-commits-database-half.md).
- **Symptom:** Under Narayana, a connection is borrowed before `begin()`. After `setRollbackOnly` its first statement fails, and the next commits alone. A refused borrow leaks its connection. Without a registry, a held connection keeps the transaction's physical connection after the rollback, so its later auto-commit statement can be rolled back with another transaction.
- **Cause:** DBCP records the connection as joined, and then cannot register its completion listener.
- **Fix:** DBCP's lookup of a rollback-only transaction fails with `SystemException`, before DBCP changes any state. A connection that has already joined passes: only for that does DBCP read the status right before the lookup. On real processes, the original case commits nothing.
- **Cost:** After `setRollbackOnly`, a second borrow also fails, as it does under Atomikos. The client relies on three method names of DBCP, tested with 10.1.44.
- **Open:** With a registry, another thread's `setRollbackOnly` between the lookup and the registration has the old effect. Narayana's registry calls a package-private method, so the client does not see that failure.
- **Options that lost:** Making DBCP ignore the registry's failure would leave the held connection without a listener. Refusing such a pool in the starter misses plain Narayana.
- **Test:** In `DatabaseBranchTest`, `dbcpCommitsNothingInARollbackOnlyTransaction`, `heldDbcpConnectionDoesNotKeepTheConnectionOfARollbackOnlyTransaction` and `knownBugConcurrentSetRollbackOnlyLetsDbcpWithARegistryCommit`.
