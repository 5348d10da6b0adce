# After a timeout under Narayana, DBCP hands out a connection in auto-commit mode and leaks it

Status: fixed
Scripts: java13/dbcp-timeout-commits-database-half, java13/dbcp-timeout-leaks-pool

- **Found by:** a model tester, on real processes.
- **Symptom:** A booking reaches its timeout, and then borrows a connection. The caller gets a rollback, and PostgreSQL keeps the row. The connection never returns to the pool, so the application soon hangs.
- **Cause:** A regression of [the timeout fix](narayana-timeout-commits-database-half.md), which leaves the transaction rollback-only. DBCP ignores the `RollbackException` of its enlistment in that state. After a rollback, it refuses the connection.
- **Fix:** `TimeoutCheck` is not installed if DBCP is on the class path, so the reaper rolls back as it did before. Cost: the older bug is open again there, also for another pool in that JVM; with DBCP it needs a statement that was created before the timeout. Not covered: a relocated DBCP, one that neither the client's nor the registering thread's class loader sees, and a transaction that the application has marked as rollback-only.
- **Options that lost, by reading:** Refusing DBCP in the starter misses plain Narayana. Marking only a transaction that already has a database branch still splits with a second pool. Removing `TimeoutCheck` reopens the bug for Agroal 2.5 and 2.8.
- **Left to try:** Keep a timed-out transaction active, and fail it before its first prepare.
- **Test:** `XalogAutoConfigurationTest.dbcpRefusesAConnectionAfterTheTimeout`. The first script still exits with 1, because its `ip-statement` case shows the older bug.
