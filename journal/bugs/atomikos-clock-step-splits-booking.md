# With a clock that is behind, Atomikos rolls back a branch of a logged commit

Status: fixed
Scripts: clients7/atomikos-clock-step-splits-booking

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** After a crash and a restart with the clock 10 minutes behind, xalog's branches committed and PostgreSQL's were rolled back.
- **Cause:** Atomikos replays only expired records, and rolls back any other branch that it has listed for `max_timeout`. The [earlier fix](atomikos-recovery-rolls-back-live-transaction.md) ordered the two by the wall clock.
- **Fix:** Before each of recovery's rollbacks, the log either shows a commit, which prevents it, or excludes one for good. That replaces the limit on a record's expiry. An earlier run's records count as expired.
- **Test:** `CrashRecoveryTest.atomikosCommitsRecordsThatExpireInTheFuture`; `LostDecisionTest.atomikosDoesNotCommitAfterItsRecoveryHasRolledBack`.
