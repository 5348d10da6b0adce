# Narayana never repeats a commit that PostgreSQL has answered with `XAER_RMERR`

Status: open
Scripts: java9/narayana-auto-commit-off-blocks-recovery

- **Found by:** a model tester, on real processes.
- **Symptom:** The JVM is killed, and its pool has `autoCommit=false`. PostgreSQL's branches of logged commits stay prepared, with their locks, until an operator commits them. A restart with `autoCommit=true` does not help. With pgjdbc 42.7.15 that setting did not show it in the test suite, but a fast shutdown of PostgreSQL during commits has the same effect.
- **Cause:** The scan of pgjdbc 42.7.11 opens a transaction on the recovery connection, and its commit then fails with `XAER_RMERR`. Narayana records that as a heuristic rollback, and skips the branch from then on.
- **Fix:** None was tried, for lack of time. Left to try: give Narayana `XAER_RMFAIL` for that code in the second phase.
- **Test:** `CrashRecoveryTest.knownBugNarayanaNeverRepeatsACommitThatFailedInRecovery`. It uses a real PostgreSQL, and injects the error code during one restart.
