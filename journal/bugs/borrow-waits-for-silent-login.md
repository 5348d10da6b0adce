# A borrow from Agroal that needs a login to a frozen PostgreSQL server outlasts the transaction's timeout

Status: open
Rank: 3
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** With PostgreSQL paused and no idle connection, `getConnection` in a transaction with a timeout of 5 s had not returned after 60 s. 0.3.0 also blocks. Nothing is split.
- **Cause:** Agroal logs in on the borrower's thread, by default without a timeout, before it passes the connection to `PoolIntegration`. That [limits only the branch's start](silent-database-outlasts-timeout.md).
- **First attempt:** Agroal's `loginTimeout` of 10 s, which the manual's pool has. The borrow then failed after 21 s, which is bounded but still beyond its timeout. `loginTimeout` in the JDBC URL had no effect, and with `socketTimeout=20` the borrow took 51 s.
- **Second attempt, undone:** `BackgroundLogin` first grew the pool on another thread, while the borrower waited until its deadline. That passed the test, but [broke strict pools](strict-pool-refuses-background-login.md) and [ignored `acquisitionTimeout`](queued-logins-ignore-acquisition-timeout.md). It also missed a pool with `flushOnClose` or separate recovery connections, and, as a model tester showed, one whose connections are all in use.
- **Why it remains, by reading Agroal 3.2:** A `TransactionIntegration` takes no part in the login, and a wrapper of the driver's `XADataSource` would break Agroal's injection of credentials.
- **Test:** `DatabaseBranchTest.knownBugBorrowWithASilentLoginOutlastsTheTimeout` is an expected failure.
