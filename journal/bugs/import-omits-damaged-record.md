# The upgrade rolls back a logged commit whose record is damaged or deleted

Status: fixed
Scripts: none

- **Found by:** a model, by reading; the tests reproduce it.
- **Symptom:** One flipped bit in Narayana's slot store, or the deletion of either manager's old records beside a surviving ID file, and the first start rolls back a branch whose sibling has committed.
- **Cause:** The slot store returns no record for a wrong checksum, and the import took its listing for complete. It also took the ID file for evidence that the records were there.
- **Fix:** Only the stores whose files the client reads itself claim earlier transactions, and only if their records' directory or file exists. The journal skips a damaged record too: 40 zeroed bytes split a booking in an upgrade from the released client. `LogStore` and the JDBC store were not tried, and are treated alike because their listings cannot be verified. Cost: after an upgrade from those, undecided branches need an operator.
- **Test:** `LogImportTest.recordThatTheStoreSkipsAsDamagedLeavesTheBranchInDoubt` and `idFileDoesNotReplaceLostRecords`.
