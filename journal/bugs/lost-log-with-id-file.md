# A lost, old or damaged manager's log rolls back decided branches if its ID file survives

Status: fixed
Scripts: jta/lost-log-with-id-file

- **Found by:** a model tester.
- **Symptom:** after a restore of the log directory, a deletion of the manager's files or one flipped bit, a branch was rolled back although its siblings had committed.
- **Cause:** the ID was in a file of its own that never changed, and Atomikos stops reading silently at a damaged line.
- **Fix:** each run is a record in the [decision log](../java-decision-log.md), and recovery claims only the runs that it finds there. Damage is refused by checksum. A copy from the middle of a run is caught by asking the siblings. Branches in other resource managers are not covered: see [old-log-rolls-back-database-branch](old-log-rolls-back-database-branch.md).
- **Test:** `LostDecisionTest`; `DecisionLogTest.damageBeforeTheLastBatchIsRefused`; `LogImportTest.damagedAtomikosLogIsRefused`.
