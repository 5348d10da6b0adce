# A booking that was reported as rolled back commits after a restart

Status: fixed
Scripts: jta/narayana-failed-sync-commits-rolled-back-booking, jta/atomikos-rollback-exception-then-commit

- **Found by:** a model tester.
- **Symptom:** a failed sync under Narayana, or an interrupt during the sync under Atomikos, gave `RollbackException`. The next start committed the branches that were still in doubt.
- **Cause:** the record had reached the file, and neither manager removed it.
- **Fix:** the [decision log](../java-decision-log.md) removes a failed write durably before it reports the failure, and writes on a thread that no caller interrupts. Cost: if the disk refuses the removal too, those commits wait for it.
- **Test:** `DecisionLogTest.recordOfAFailedWriteNeverAppears`, `failedWriteIsNotReportedWhileItMayBeOnTheDisk` and `interruptedThreadWritesAndKeepsItsStatus`.
