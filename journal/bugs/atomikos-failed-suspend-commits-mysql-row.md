# Under Atomikos with DBCP and MySQL, a statement after a failed suspend commits alone

Status: fixed
Scripts: java20/atomikos-failed-suspend-commits-mysql-row

- **Found by:** a model tester, on real processes.
- **Symptom:** A booking catches the failure of a `REQUIRES_NEW` call, and runs another statement. The booking rolls back, and MySQL keeps the second row.
- **Cause:** MySQL also refuses `TMSUSPEND` after Atomikos has detached the thread. [The earlier fix](atomikos-failed-suspend-commits-row.md) covered only PostgreSQL.
- **Fix:** The client suspends every enlisted branch before the thread is detached. If one fails, it resumes the others, and if that fails too, it makes the transaction rollback-only. The script's booking commits whole.
- **Cost:** None for a `suspend` that succeeds: each resource gets the same call, earlier.
- **Test:** `DatabaseBranchTest.failedSuspendOfAnyVendorKeepsEveryBranchActive`. No test covers a failed resume.
