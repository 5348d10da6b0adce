# In an interposed synchronization under Narayana, DBCP commits a repeated statement alone

Status: fixed
Scripts: none

- **Found by:** a model, as a lead that the test then reproduced on real processes.
- **Symptom:** DBCP has no `TransactionSynchronizationRegistry`. A connection is borrowed before `begin()`, and first used in an interposed `beforeCompletion`. That statement fails, and its repetition commits although the booking rolls back. A borrow at that point fails.
- **Cause:** Narayana refuses an ordinary synchronization once the interposed ones are running. DBCP has then recorded the connection as joined, and does not enlist it.
- **Fix:** `GuardedTransaction` accepts a listener of DBCP that Narayana has refused, and the client notifies it after the completion. DBCP therefore enlists the connection, and the statement belongs to the booking.
- **Not covered:** [An imported transaction](dbcp-registry-commits-after-refusal.md).
- **Test:** `DatabaseBranchTest.dbcpStatementInAnInterposedSynchronizationRollsBack` and `dbcpStatementInAnInterposedSynchronizationCommits`.
- **Later:** This fix and its tests were [replaced](../java-supported-resources.md).
