# After a timeout under Narayana, DBCP hands out a connection in auto-commit mode and leaks it

Status: fixed
Scripts: java13/dbcp-timeout-commits-database-half, java13/dbcp-timeout-leaks-pool

- **Found by:** a model tester, on real processes.
- **Symptom:** A booking reaches its timeout, and then borrows a connection. The caller gets a rollback, and PostgreSQL keeps the row. The connection never returns to the pool, so the application soon hangs.
- **Cause:** A regression of [the timeout fix](narayana-timeout-commits-database-half.md), which left the transaction rollback-only. DBCP ignores the `RollbackException` of its enlistment in that state. After a rollback, it refuses the connection.
- **Fix:** A timed-out transaction now stays active and fails at its commit, so DBCP enlists the connection. The timeout fix's file has the cost. A transaction that the application marks as rollback-only has [its own fix](dbcp-rollback-only-commits-database-half.md).
- **Options that lost:** Omitting `TimeoutCheck` if DBCP is on the class path, the first fix, reopened the older bug for every pool in that JVM. By reading: refusing DBCP in the starter misses plain Narayana, and marking only a transaction that already has a database branch still splits with a second pool.
- **Test:** `XalogAutoConfigurationTest.dbcpConnectionFromAfterTheTimeoutRollsBack`.
- **Later:** This fix and its tests were [replaced](../java-supported-resources.md).
