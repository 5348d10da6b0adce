# Under Atomikos with DBCP, a statement after a failed suspend commits alone

Status: fixed
Scripts: clients19/atomikos-failed-suspend-commits-row

- **Found by:** a model tester, on real processes.
- **Symptom:** A booking uses a DBCP connection, catches the failure of a `REQUIRES_NEW` call, and runs another statement. The booking rolls back, and PostgreSQL keeps the second row.
- **Cause:** Atomikos's `suspend` detaches the thread, and then throws, because pgjdbc refuses `TMSUSPEND`. The next borrow is in auto-commit mode.
- **Fix:** The client makes that call for the PostgreSQL branches before the thread is detached. `suspend` still throws, and now changes nothing. The script's booking commits whole.
- **Cost:** The client reads three more private fields of Atomikos.
- **Other vendors:** [A later fix](atomikos-failed-suspend-commits-mysql-row.md) covers them.
- **Test:** `DatabaseBranchTest.statementAfterAFailedSuspendStaysInTheTransaction`.
