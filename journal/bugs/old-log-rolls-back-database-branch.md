# After a lost or restored decision log, the manager rolls back a database's half of a committed booking

Status: open
Scripts: none; the PostgreSQL case of jta/lost-log-with-id-file

- **Found by:** a model, while it fixed the lost log for xalog's branches.
- **Symptom:** the decision log is lost, or replaced by an older copy, while PostgreSQL lacks a commit that xalog has. The manager rolls PostgreSQL's branch back.
- **Cause:** that branch has no coordinator context, so the manager claims it by name alone.
- **Fix:** partial. Narayana's XIDs name their process, so the log lists its processes and an orphan filter leaves the others' branches in doubt. Still open for a copy from the middle of a run or from before the upgrade, and under Atomikos, whose XIDs have only a time: a copy does not show when its last run ended. Asking xalog for a committed sibling would stop every database's recovery while any node is down, and misses a sibling in another database.
- **Test:** `CrashRecoveryTest.narayanaLeavesEveryBranchOfALostLogInDoubt`; `knownBugAtomikosRollsBackTheDatabaseBranchesOfALostLog` and the next test show the open part.
