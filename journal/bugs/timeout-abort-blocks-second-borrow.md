# After an Atomikos timeout on a silent PostgreSQL server, the transaction's next borrow waits without a limit

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes. [An earlier fix](timeout-abort-leaves-closed-connection.md) caused it.
- **Symptom:** A booking's backend was paused, its timeout of 5 s expired, and it called `getConnection` again, as each `JdbcTemplate` call does. That still waited after 65 s. With 0.3.0 the booking ended after 38 s.
- **Cause:** `PostgresBranches.abortBranch` holds pgjdbc's connection lock, for which the pool's `isValid` waits before its own timeout applies. `TimeoutAbort` starts its 20 s only at the transaction's completion, which the thread never reaches.
- **Same cause:** A statement that was already waiting for the silent server kept the abort waiting for that lock, and never ended either.
- **Fix:** If the abort is unfinished 20 s after the timeout, `TimeoutAbort` closes the connection as soon as any thread waits for its lock. An unused connection stays open.
- **What failed:** A timeout of 20 s on the abort's statement also closed unused connections, and failed a later booking.
- **Cost:** The pool [may lend that closed connection](atomikos-database-failures.md) once.
- **Test:** In `DatabaseBranchTest`, `secondBorrowOnAPausedServerEndsAfterTheTimeout` and `statementOnAPausedServerEndsAfterTheAtomikosTimeout`. Both failed without the fix.
