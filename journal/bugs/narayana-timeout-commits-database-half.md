# After a transaction's timeout under Narayana, PostgreSQL's half of the booking commits alone

Status: fixed
Scripts: clients11/narayana-timeout-commits-database-half

- **Found by:** a model tester, on real processes.
- **Symptom:** A booking reaches its JTA timeout, because a node is paused or a step is slow, and then runs a JDBC statement. The caller gets a rollback, and PostgreSQL keeps the row. Seen with DBCP 10.1.44 and Agroal 2.5 and 2.8, not with Agroal 3.2.
- **Cause:** Narayana's reaper rolls the transaction back on its own thread, which returns the connection to auto-commit mode. The pools do not stop the statement, or race with the reaper.
- **Fix:** `TimeoutCheck` replaces each transaction in the reaper. At the timeout it only records that, so the transaction stays active, the pools keep enlisting, and `HistorySynchronization` fails the commit. The reaper still rolls back a transaction whose threads have all ended. On real processes, seven orders of statement, suspension and timeout neither split nor leak with DBCP 10.1.44 and Agroal 2.5, 2.8 and 3.2. Before, three split with DBCP and three with Agroal 2.5.
- **Cost:** A stuck thread, an inner transaction that waits for the outer one's database lock, and an abandoned suspended or imported transaction keep their database locks until the database's own timeout. An abandoned one also keeps its pooled connection. The nodes still end their branches by themselves. `getStatus()` does not show the timeout, and an `AtomicAction` outside JTA can commit after it. The client uses four more of Narayana's fields, and writes two that are final.
- **Options that lost:** Marking the transaction as rollback-only through Narayana's `CheckedAction`, the first fix, missed a suspended transaction and [caused a worse split](dbcp-timeout-commits-database-half.md) with DBCP. Replacing the reaper's entry at the transaction's first lookup needs no reflection, but misses a timeout before that lookup. Probing each pool at startup would refuse most pools, miss Agroal 2.8's race, and not cover plain Narayana. Narayana's lookup hook, `ThreadSetup`, does not run in the reaper's rollback of a JTA transaction.
- **Test:** `DatabaseBranchTest.statementAfterTheTimeoutRollsBack`, `statementAfterTheTimeoutOfASuspendedTransactionRollsBack` and `timeoutRollsBackTheTransactionOfAThreadThatHasEnded`; `XalogAutoConfigurationTest.dbcpStatementFromBeforeTheTimeoutRollsBack`.
- **Later:** This fix and its tests were [replaced](../java-supported-resources.md).
