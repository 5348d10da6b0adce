# Narayana never repeats a commit that PostgreSQL has answered with `XAER_RMERR`

Status: fixed
Scripts: java9/narayana-auto-commit-off-blocks-recovery

- **Found by:** a model tester, on real processes.
- **Symptom:** The JVM is killed, and its pool has `autoCommit=false`. PostgreSQL's branches of logged commits stay prepared, with their locks, until an operator commits them. A restart with `autoCommit=true` does not help. With pgjdbc 42.7.15 that setting did not show it in the test suite, but a fast shutdown of PostgreSQL during commits has the same effect.
- **Cause:** The scan of pgjdbc 42.7.11 opens a transaction on the recovery connection, and its commit then fails with `XAER_RMERR`. Narayana records that as a heuristic rollback, and skips the branch from then on.
- **Fix:** The branch [stays in the record's list of failed commits](narayana-reports-rollback-of-commit.md), which each scan repeats. The script's branches then drained under 42.7.11 even with `autoCommit=false`, after 13 failed attempts; a driver that refused every attempt would need the setting changed. A replay also takes `XAER_NOTA` for success, after which a branch that is still prepared would be rolled back as an orphan, so the client now asks whether the resource lists it.
- **Not covered:** A failure that 0.2.0 has recorded as heuristic is not repeated. After one replay, its record looks like that of [a failed rollback](narayana-failed-rollback-stays-in-doubt.md), whose branch must not commit.
- **Test:** `CrashRecoveryTest.narayanaRepeatsACommitThatFailedInRecovery` uses a real PostgreSQL, and injects the error code during one restart. `ErrorCodeTest` has the other codes.
