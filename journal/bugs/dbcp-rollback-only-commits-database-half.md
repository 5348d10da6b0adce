# In a rollback-only transaction, DBCP hands out a connection in auto-commit mode and leaks it

Status: fixed
Scripts: none

- **Found by:** a model, by reading, and then on real processes.
- **Symptom:** The application calls `setRollbackOnly`, as Spring does when an inner `@Transactional` method throws, and then borrows the transaction's first connection. The caller gets a rollback, PostgreSQL keeps the row, and the connection never returns to the pool. Seen with DBCP 10.1.44, whose split also shows under Atomikos. Agroal 2.5, 2.8 and 3.2 and Atomikos's pool refuse the connection.
- **Cause:** DBCP ignores the `RollbackException` that JTA requires from an enlistment in that status.
- **Fix:** Under Narayana, the first lookup of a transaction replaces it by the subclass `GuardedTransaction`. If DBCP is on the stack, that turns the `RollbackException` into an `IllegalStateException`, after which DBCP discards the connection and throws `SQLException`. Other callers see no change, and an enlisted connection stays usable. Atomikos's transactions and Narayana's imported ones cannot be subclassed, so there DBCP's lookup of a rollback-only transaction fails.
- **Cost:** Under Atomikos and in an imported transaction, an enlisted DBCP connection also creates no statement after `setRollbackOnly`. The client recognizes DBCP by its package name.
- **Not covered:** If DBCP has a `TransactionSynchronizationRegistry`, Narayana refuses its listener before the enlistment. [A later fix](dbcp-registry-commits-after-refusal.md) therefore refuses in the lookup.
- **Options that lost:** Keeping the transaction active, as [after a timeout](narayana-timeout-commits-database-half.md), would hide the application's own mark from `getStatus()`, which Spring reads. Refusing DBCP in the starter misses plain Narayana. Failing the lookup in every transaction would also fail the cleanup calls of a framework on an enlisted connection.
- **Test:** `DatabaseBranchTest.dbcpCommitsNothingInARollbackOnlyTransaction` and `XalogAutoConfigurationTest.dbcpConnectionInARollbackOnlyTransactionIsRefused`.
- **Later:** This fix and its tests were [replaced](../java-supported-resources.md).
