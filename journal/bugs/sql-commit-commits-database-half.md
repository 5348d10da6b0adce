# An SQL `COMMIT` inside a booking commits its PostgreSQL half alone, and some uses of `ROLLBACK` are not detected

Status: open
Rank: 1
Scripts: none

- **Found by:** a model tester, by reading, and the model that fixed [the `ROLLBACK` case](sql-rollback-splits-booking.md), on real processes.
- **Symptom:** The booking gets `RollbackException`, which names the cause, but the statements before the `COMMIT` stay. By reading, so do those after a `COMMIT` or `ROLLBACK` on a connection with `autoCommit`, which only Agroal disables. The client misses the statement, and xalog's half commits, if another transaction follows it under Atomikos, as with `ROLLBACK AND CHAIN`. By reading, it also does with pgjdbc before 42.7.13.
- **Cause:** The server and the driver accept these statements in a branch, and the client sees no SQL. Atomikos's pool starts a branch without a call after which the client could mark it. An older pgjdbc sends `BEGIN` only with the first statement, so an idle branch is normal there.
- **Tried:** With `psql` on PostgreSQL 15, and not in the client: a cursor `WITH HOLD` whose query fails, declared at the start of the transaction, to be closed before the prepare. `COMMIT` then failed and committed nothing. But the declaration takes the transaction's snapshot, so `SET TRANSACTION ISOLATION LEVEL` failed too, which would break correct programs.
- **Not tried:** A wrapper of each connection that parses the application's SQL.
- **Test:** `DatabaseStatementTest.knownBugTransactionControlStatementSplitsTheBooking`.
