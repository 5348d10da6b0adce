# Under Atomikos, some uses of PostgreSQL fail

Status: open
Rank: 3
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** A transaction that has held two pooled connections at once can get `ResourceException`. `suspend()` fails after a directly enlisted PostgreSQL resource. After an abandoned transaction, Atomikos [never restarts](atomikos-shutdown-commits-database-half.md) in that JVM. A timeout frees no database lock in a transaction without xalog, or in another database. The pool lends a connection that an XA call's timeout has closed, which fails one later booking. None splits a booking.
- **Fixed so far:** The timeout of a transaction with xalog frees its PostgreSQL locks. `TimeoutAbort` cancels the running statement, and sends `ROLLBACK AND CHAIN` and a failing statement, so that no later one commits alone. It uses its own thread, which the completion waits for before a pool can lend the connection.
- **What failed:** Closing the connection, as under Narayana. Atomikos's pool lent the closed connection again, and the next booking failed.
- **Cost:** After the timeout the next statement fails, where only the commit did.
- **Why the rest remains, by reading Atomikos 6.0.0:** Its package-private `SiblingMapper` chooses the branch to join before it learns the connection. Forbidding every join would fail the ordinary second borrow of the same connection, on which pgjdbc starts no second branch. pgjdbc has no `TMSUSPEND`, and without it a statement of the inner transaction on that connection would join the outer one. An abandoned transaction cannot be told from a slow one, whose next statement would commit alone after the shutdown. The pool registers no listener for connection errors, and its `isValid` check lets the closed connection pass.
- **Test:** `DatabaseBranchTest.atomikosTimeoutReleasesTheDatabasesLocksAndLeavesThePoolUsable` covers the fix. `atomikosCommitsNoStatementAfterTheTimeout` now also requires that statement to fail. The expected failures there are `knownBugAtomikosFailsTheSecondConnectionOfATransaction`, `knownBugAtomikosLendsTheConnectionThatARollbackHasClosed` and `knownBugAtomikosRefusesASuspensionOrShutdown`.
