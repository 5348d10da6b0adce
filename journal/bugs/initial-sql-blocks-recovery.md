# With `autoCommit(false)` and an `initialSql` in the Agroal pool, recovery decides no PostgreSQL branch

Status: fixed
Scripts: libraries/initial-sql-blocks-recovery

**Found by:** a model tester, on real processes.

**Severity:** after any crash in a commit, the booking stays half applied, and PostgreSQL's branch keeps its locks until an operator decides it. Undecided branches are never rolled back either (`--undecided`). Restarts do not help. Bookings work and nothing warns until then.

**Trigger:** two ordinary pool settings, with pgjdbc 42.7.15: `autoCommit(false)` and `initialSql("SET lock_timeout = '5s'")`. The JVM then dies during a commit.

**Runs:** 3 of 3, and 1 of 1 with `--undecided`. `--control` (no `initialSql`) passes.

**0.3.0:** passes both forms (`--client=old`). **A regression** of 9da4ce35, which gave recovery its own connections.

**Cause:** `PoolIntegration` opens recovery's connection with Agroal's `ConnectionFactory.createConnection`, which runs the `initialSql` without auto-commit and leaves that local transaction open. pgjdbc then refuses each decision: `Cannot 2nd phase commit prepared transaction while a local transaction is in progress on this connection`.

**Fix:** recovery enables auto-commit on its own connection before a decision, which commits the `initialSql`.

**Test:** `recoveryCommitsAfterAnInitialSqlWithoutAutoCommit`, which failed without the fix.
