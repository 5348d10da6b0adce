# In a rollback-only transaction, DBCP hands out a connection in auto-commit mode and leaks it

Status: open
Scripts: none

- **Found by:** a model, by reading, and then on real processes.
- **Symptom:** The application calls `setRollbackOnly`, as Spring does when an inner `@Transactional` method throws, and then borrows the transaction's first connection. The caller gets a rollback, PostgreSQL keeps the row, and the connection never returns to the pool. Seen with DBCP 10.1.44. Agroal 2.5, 2.8 and 3.2 and Atomikos's pool refuse the connection.
- **Cause:** DBCP ignores the `RollbackException` that JTA requires from an enlistment in that status. The client takes no part in those calls.
- **Options, not built:** Keeping the transaction active, as [after a timeout](narayana-timeout-commits-database-half.md), would hide the application's own mark from `getStatus()`, which Spring reads. Refusing DBCP in the starter misses plain Narayana.
- **Test:** `XalogAutoConfigurationTest.knownBugDbcpConnectionInARollbackOnlyTransactionCommits`.
