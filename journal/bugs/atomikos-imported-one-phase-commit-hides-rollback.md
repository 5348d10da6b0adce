# An imported transaction under Atomikos reports a commit that PostgreSQL has rolled back

Status: fixed
Scripts: none

- **Found by:** a model, as a lead that the test then reproduced on a real PostgreSQL.
- **Symptom:** An imported transaction whose only participant is PostgreSQL catches an SQL error. Its parent's one-phase commit returns normally, and the rows are gone.
- **Cause:** [`OnePhaseCheck`](atomikos-one-phase-commit-hides-rollback.md) was added only to the transactions that this JVM begins.
- **Fix:** One method sets up both kinds of transaction. Narayana's imported transactions already had the check.
- **Test:** `DatabaseBranchTest.caughtErrorFailsTheOnePhaseCommitOfAnImportedTransaction` and `importedTransactionCommitsInOnePhase`. They make the parent's calls in the same JVM, without Atomikos's HTTP transport.
