# Narayana never rolls back a suspended transaction that the application has abandoned

Status: open
Scripts: none

- **Found by:** a model, as a lead that the test then reproduced.
- **Symptom:** The application suspends a transaction, and neither resumes nor completes it. It stays active after its timeout, so it keeps its pooled connection, and its database locks until the database's own timeout. Nothing commits.
- **Cause:** It is the cost of [the timeout fix](narayana-timeout-commits-database-half.md). The reaper cannot tell an abandoned transaction from one that will be resumed.
- **Attempt:** Rolling it back at the timeout was the behaviour before that fix, and splits the booking in `statementAfterTheTimeoutOfASuspendedTransactionRollsBack`.
- **Also, by reading:** The reaper gets an active status from `TimeoutCheck.cancel`, so it logs a failed cancellation and a rollback-only mark, and counts no timeout in `TxStats`. It can log that for a commit that has just passed the timeout check and succeeds. The caller's result is right in each case.
- **Test:** `DatabaseBranchTest.knownBugAbandonedSuspendedTransactionOutlastsItsTimeout`. While the JVM runs, and after the reaper has handled the timeout, it requires that the transaction is active and that PostgreSQL lists its table lock.
