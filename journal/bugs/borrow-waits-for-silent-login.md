# A borrow from Agroal that needs a login to a frozen PostgreSQL server outlasts the transaction's timeout

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** With PostgreSQL paused and no idle connection, `getConnection` in a transaction with a timeout of 5 s had not returned after 60 s. 0.3.0 also blocks. Nothing is split.
- **Cause:** Agroal logs in on the borrower's thread, by default without a timeout, before it passes the connection to `PoolIntegration`. That [limits only the branch's start](silent-database-outlasts-timeout.md).
- **Fix:** If a transaction with a timeout borrows from a pool that has room and no idle connection, `BackgroundLogin` first grows the pool on another thread. The borrower waits for that until its deadline.
- **What failed:** Agroal's `loginTimeout` of 10 s ended the script's borrow only after 21 s. `loginTimeout` in the JDBC URL had no effect, and with `socketTimeout=20` the borrow took 51 s.
- **Options that lost, by reading:** A wrapper of the driver's `XADataSource` would break Agroal's injection of credentials. One shared login would delay every borrower after a failover.
- **Cost:** Up to `maxSize` threads, and a scan of the pool at a transaction's first borrow. The pool's listeners and interceptors see one more borrow for each such login.
- **Related:** [Some logins](borrower-still-logs-in.md) stay on the borrower's thread.
- **Test:** `DatabaseBranchTest.borrowWithASilentLoginEndsAtTheTimeout`, which failed without the fix.
