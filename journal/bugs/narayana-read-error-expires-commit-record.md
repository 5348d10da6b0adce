# One failed read of a commit record makes recovery roll back an acknowledged booking

Status: fixed
Scripts: jta/narayana-read-error-expires-commit-record

- **Found by:** a model tester.
- **Symptom:** `EMFILE` during a replay moved the record to `Expired`, and the branch that lacked the commit was rolled back.
- **Cause:** Narayana's orphan filters do not look under `Expired`.
- **Fix:** the [decision log](../java-decision-log.md) serves reads from memory. An expired record still counts as a record, for the client and for Narayana's own scan, and the import replays those that the old store had expired.
- **Test:** `LogImportTest.recordThatNarayanaExpiredAfterAFailedReadIsReplayed` and `erasedRecordLeavesTheBranchInDoubt`.
