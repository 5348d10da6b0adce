# After Atomikos's shutdown, a running booking commits its PostgreSQL half alone

Status: fixed
Scripts: clients15/atomikos-shutdown-commits-database-half

- **Found by:** a model tester, on real processes.
- **Symptom:** A booking writes to a node, SIGTERM closes the Spring context, and the booking then runs an SQL statement through Atomikos's pool. The caller gets an exception, and PostgreSQL keeps the row. Both the orderly and the forced shutdown split.
- **Cause:** The last step of `Configuration.shutdown` removes the manager. Without one, the pool enlists nothing and runs the statement in auto-commit mode.
- **Fix:** `ShutdownCheck` counts the transactions that the application has not completed, suspended ones included. If there is one after the service has stopped, it throws, so the manager stays installed. The statement then fails or is enlisted, and nothing commits. On real processes, none of the three kinds of shutdown splits.
- **Cost:** Such a `close()` throws `IllegalStateException` and leaves Atomikos's resources open. Atomikos restarts in that JVM only after the transactions are complete and it is closed again, so never after an abandoned one. The client writes one more private field.
- **Options that lost, by reading:** Atomikos has no callback after that step, and installing a manager again later leaves an interval without one. Waiting for the transactions would make a forced shutdown unbounded, and they need the lock that the shutdown holds.
- **Test:** `DatabaseBranchTest.statementAfterAtomikosShutdownDoesNotCommit` and `atomikosShutsDownOnceItsTransactionIsComplete`.
