# Narayana never rolls back a suspended transaction that the application has abandoned

Status: fixed
Scripts: none

- **Found by:** a model, as a lead that the test then reproduced.
- **Symptom:** The application suspends a transaction, and neither resumes nor completes it. It stays active after its timeout, so it keeps its pooled connection, and its database locks until the database's own timeout. Nothing commits.
- **Cause:** It is the cost of [the timeout fix](narayana-timeout-commits-database-half.md). The reaper cannot tell an abandoned transaction from one that will be resumed.
- **Attempt:** Rolling it back at the timeout was the behaviour before that fix, and splits the booking in `statementAfterTheTimeoutOfASuspendedTransactionRollsBack`.
- **Also, by reading:** The reaper gets an active status from `TimeoutCheck.cancel`, so it logs a failed cancellation and a rollback-only mark, and counts no timeout in `TxStats`. It can log that for a commit that has just passed the timeout check and succeeds. The caller's result is right in each case.
- **Resolution:** `TimeoutCheck` is removed. The reaper rolls back, and the client closes the PostgreSQL connection first. See [the decision](../java-supported-resources.md).
- **Test:** `DatabaseBranchTest.timeoutReleasesTheLocksOfAStuckTransaction`.
