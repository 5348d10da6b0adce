# An SQL `COMMIT` inside a booking commits its PostgreSQL half alone, and some uses of `ROLLBACK` are not detected

Status: closed; a [stated limit](../../docs/java-two-phase.md), with the same result without xalog
Rank: 1
Scripts: none

- **Found by:** a model tester, by reading, and the model that fixed [the `ROLLBACK` case](sql-rollback-splits-booking.md), on real processes.
- **Symptom:** xalog's half rolls back, but the statements before the `COMMIT` stay. By reading, so do those after a `COMMIT` or `ROLLBACK` on a connection with `autoCommit`, which only Agroal disables. With 0.3.0 both halves committed, one after the other, unless a fault or a rollback came between. The client misses the statement, and xalog's half commits, if another transaction follows it under Atomikos, as with `ROLLBACK AND CHAIN`. With pgjdbc 42.7.11, which Spring Boot 3.5 selects, a model tester saw no statement detected under either manager: after a plain `ROLLBACK`, the booking returned success with only xalog's half.
- **Cause:** The server and the driver accept these statements in a branch, and the client sees no SQL. Atomikos's pool starts a branch without a call after which the client could mark it. An older pgjdbc sends `BEGIN` only with the first statement, so an idle branch is normal there.
- **Attempt, undone:** A cursor `WITH HOLD` whose query fails, declared with the branch's marker under Narayana and closed before the prepare. Only a commit runs that query, so `COMMIT` failed and the known bug's Narayana case stayed atomic. But the declaration takes the transaction's snapshot: both Narayana cases of `isolationLevelAndSavepointsKeepTheBranch` failed with "SET TRANSACTION ISOLATION LEVEL must be called before any query". That breaks correct programs.
- **Other mechanisms:** pgjdbc 42.7.15's `Parser.parseJdbcSql` splits a script, but returned the type `BLANK` for `COMMIT`, `END`, `ROLLBACK AND CHAIN`, `SAVEPOINT` and `ROLLBACK TO` alike. No method of Agroal's `AgroalPoolInterceptor` or `TransactionAware` gets a statement. A deferred trigger needs a write, and so a snapshot too.
- **Not tried:** A wrapper of each connection with its own SQL parser, or a replacement of the driver's private `QueryExecutor`.
- **What limits the harm:** After a detected statement, [`commit()` reports a mixed outcome and no retry follows](ended-branch-reported-as-rollback.md). `rollback()` still returns normally, and synchronizations get `STATUS_ROLLEDBACK`. By reading, a transaction is still reported as rolled back, and may be retried, if it has no xalog branch yet, if its timeout ends it under Narayana, or if an SQL error follows the statement.
- **Test:** `DatabaseStatementTest.knownBugTransactionControlStatementSplitsTheBooking`.
- **Resolution:** The application ends its own branch, and stock Narayana with two PostgreSQL servers splits the same program ([spring-jpa-parity.md](../spring-jpa-parity.md)). The part that was xalog's is refused: pgjdbc before 42.7.13. `DatabaseStatementTest.driverThatHidesARollbackStatementIsRefused` covers that, and `transactionControlStatementSplitsTheBookingAsDocumented` replaces the expected failure.
