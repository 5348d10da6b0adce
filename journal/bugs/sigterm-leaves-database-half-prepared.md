# SIGTERM closes the pool under running commits, and acknowledged bookings stay half applied

Status: fixed
Scripts: spring/sigterm-leaves-database-half-prepared

- **Found by:** a model tester, on real processes.
- **Symptom:** Of 16 running bookings, up to 11 returned success, were committed on xalog, and stayed prepared in PostgreSQL.
- **Cause:** The pool depends on `XalogNodes`, so Spring closed it, with its borrowed connections, before the fleet waited for its commits. Narayana reports success after `XAER_RMFAIL`.
- **Fix:** Agroal calls its integration first when it closes. There `PoolLifecycle` refuses new commits that use the pool, and waits for the running ones. That needs no Spring, and covers a router's targets.
- **Option that lost:** Closing the fleet before Spring destroys any `DataSource` bean. An application that replaces a pool while it runs would lose its fleet, and pools that are no beans would be missed.
- **Cost:** One more synchronization in each transaction with a pooled connection. A close can wait for 60 s, after which it warns. Atomikos's pool is unchanged and was not tried; by reading, its caller gets a heuristic exception and no success.
- **Test:** `ResourceSafetyTest.poolClosesOnlyAfterItsRunningCommit` and `commitThatStartsAfterThePoolsCloseRollsBack`.
