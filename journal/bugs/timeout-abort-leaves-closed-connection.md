# After PostgreSQL stalls around an Atomikos timeout, the pool lends a closed connection

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** A backend was paused for 27 s around a booking's timeout. The application's rollback succeeded afterwards, and the next booking failed with `ResourceException`. Also, a commit after a timeout reported an SQL error instead of the timeout. 0.3.0 had neither.
- **Cause:** `TimeoutAbort`'s statement had a network timeout of 20 s, at which pgjdbc closes the connection.
- **Fix:** The statement has no timeout, and each connection has its own thread. The 20 s start at the transaction's completion, which closes the connection only if the statement is still running then. `CoordinatorObserver` reports a timeout before its other checks. All 5 later bookings of the script then committed.
- **What failed:** By reading, a connection error event: Atomikos 6.0.0's pooled connection registers no listener.
- **Regression:** The transaction's next borrow [waited for that statement](timeout-abort-blocks-second-borrow.md).
- **Related:** A rollback that itself gets no response for 20 s still [leaves a closed connection](atomikos-database-failures.md), as any XA call's timeout does.
- **Test:** `DatabaseBranchTest.atomikosTimeoutKeepsTheConnectionOfAPausedServerOpen` and `atomikosCommitAfterTheTimeoutReportsTheTimeout`.
