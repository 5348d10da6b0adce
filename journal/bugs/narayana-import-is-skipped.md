# Narayana's old store is not imported, although the user follows the errors' advice

Status: fixed
Scripts: none

- **Found by:** a model tester, by reading the new decision log.
- **Symptom:** logged commits stayed undelivered if `xalog.previousObjectStoreType` was set only after the first start, or if a user of the journal selected `XalogObjectStore` as advised.
- **Cause:** only a new log imported a store without an ID file, and the advice omitted the journal's directory and class.
- **Fix:** the log records which stores it has imported, and the error names all three settings.
- **Test:** `LogImportTest.storeThatIsNamedAfterTheFirstStartIsImported` and the next test.
