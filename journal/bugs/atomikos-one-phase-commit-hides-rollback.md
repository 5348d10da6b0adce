# Atomikos reports a commit that PostgreSQL has rolled back after a caught SQL error

Status: fixed
Scripts: clients15/atomikos-caught-sql-error-reports-commit

- **Found by:** a model, as a lead, and independently a model tester, on real processes.
- **Symptom:** A transaction whose only participant is PostgreSQL catches an SQL error. `commit()` returns normally, and the rows are gone.
- **Cause:** [The check for an aborted branch](caught-sql-error-splits-booking.md) ran before the first prepare, and a one-phase commit has none. PostgreSQL answers that `COMMIT` with a rollback and no error.
- **Fix:** `OnePhaseCheck` runs the check after the synchronizations, and marks the transaction as rollback-only. The caller gets `RollbackException`, as under Narayana.
- **Test:** `DatabaseBranchTest.caughtErrorRollsBackTheBooking` without `write-node`, and `databaseAloneCommits`.
