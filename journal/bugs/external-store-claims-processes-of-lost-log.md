# After a lost log, a repeated import of a JDBC store rolls back a database's half of a booking

Status: fixed
Scripts: java6/external-store-claims-processes-of-lost-log

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** `xalog.previousObjectStoreType` is left set after the upgrade, the old table still has a record, and the log's directory is lost. PostgreSQL's branch of a committed booking is rolled back.
- **Cause:** The marker of the import is lost with the directory, and the old record makes the new log claim every earlier process.
- **Fix:** A store that is read through Narayana claims no process. Claiming only those that its records name lost, because [such a store can omit a record](import-omits-damaged-record.md). Cost: after an upgrade from one, undecided branches need an operator.
- **Test:** `LogImportTest.externalStoreWithAnOldRecordDoesNotReplaceALostDirectory`.
