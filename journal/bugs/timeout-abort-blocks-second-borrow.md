# After an Atomikos timeout on a silent PostgreSQL server, the transaction's next borrow waits without a limit

Status: open
Rank: 3
Scripts: none

- **Found by:** a model tester, on real processes. [An earlier fix](timeout-abort-leaves-closed-connection.md) caused it.
- **Symptom:** A booking's backend was paused, its timeout of 5 s expired, and it called `getConnection` again, as each `JdbcTemplate` call does. That still waited after 65 s. With 0.3.0 the booking ended after 38 s.
- **Cause:** `PostgresBranches.abortBranch` holds pgjdbc's connection lock, for which the pool's `isValid` waits before its own timeout applies. `TimeoutAbort` starts its 20 s only at the transaction's completion, which the thread never reaches.
- **Tried:** The abort's statement first had a timeout of 20 s, which left a closed connection in the pool and failed a later booking. A longer fixed timeout has not been tried; it would do the same after a longer stall.
- **Test:** `DatabaseBranchTest.knownBugSecondBorrowWaitsForTheAbortOnAPausedServer` is an expected failure.
