# Under Narayana, short runs never roll back an undecided PostgreSQL branch

Status: open
Rank: 4
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** A JVM died between PostgreSQL's prepare and the decision. The first restart rolled back the xalog branch, but PostgreSQL's kept its locks through three short runs, although the manual promises that even a short run completes its recovery. A JVM that stayed up rolled it back after 142 s. Nothing is split. 0.3.0 has it too.
- **Cause:** The client skips `orphanSafetyInterval` only for xalog's branches. Narayana rolls back any other XID 20 s after the same JVM has first listed it, and both startup scans end before that. [The earlier fix](short-run-skips-database-recovery.md) covers only logged commits.
- **Not attempted:** A rollback of the earlier runs' XIDs when a pool opens. The log has no record of an orphan, so every run's pool would have to delay its close for a listing, by 20 s if the database is silent. And an earlier run need not have ended: beside a copy of the log, the original JVM may be about to commit that branch, which only the interval protects.
- **Test:** `DatabaseStatementTest.knownBugShortRunLeavesTheDatabaseOrphan` is an expected failure.
