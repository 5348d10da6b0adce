# After a transaction's timeout under Narayana, PostgreSQL's half of the booking commits alone

Status: open, in part
Scripts: clients11/narayana-timeout-commits-database-half

- **Found by:** a model tester, on real processes.
- **Symptom:** A booking reaches its JTA timeout, because a node is paused or a step is slow, and then runs a JDBC statement. The caller gets a rollback, and PostgreSQL keeps the row. Seen with DBCP 10.1.44 and Agroal 2.5 and 2.8, not with Agroal 3.2.
- **Cause:** Narayana's reaper rolls the transaction back on its own thread, which returns the connection to auto-commit mode. The pools do not stop the statement, or race with the reaper.
- **Fix:** While a live thread is in the transaction, `TimeoutCheck` makes the reaper mark it as rollback-only instead, through Narayana's `CheckedAction`. That thread then rolls it back. Cost: a stuck thread keeps its database locks until the database's own timeout. The nodes still end their branches by themselves.
- **Options that lost:** Probing each pool at startup would refuse most pools, miss Agroal 2.8's race, and not cover plain Narayana. Narayana's lookup hook, `ThreadSetup`, does not run in the reaper's rollback of a JTA transaction.
- **Still open:** A transaction that is suspended at its timeout, as during `REQUIRES_NEW`, has no thread, so Narayana skips the check. A statement after its resumption can commit alone. Left to try: replace the reaper's entry at the transaction's first lookup. That would also end the reaper's only remedy for an inner transaction that waits for the outer one's lock, and for a suspended transaction that is abandoned.
- **Open again with DBCP on the class path,** because the fix [caused a worse split](dbcp-timeout-commits-database-half.md) there. A statement that was created before the timeout commits alone.
- **Test:** `DatabaseBranchTest.statementAfterTheTimeoutRollsBack` and `timeoutRollsBackTheTransactionOfAThreadThatHasEnded`. `knownBugStatementAfterTheTimeoutOfASuspendedTransactionCommits` and `XalogAutoConfigurationTest.knownBugDbcpStatementFromBeforeTheTimeoutCommits` show the rest.
