# An inner transaction that sets a value of its merged copy back is refused

Status: fixed
Rank: 4
Scripts: none

- **Found by:** a model tester, on real processes. A regression since 0.3.0.
- **Symptom:** A `REQUIRES_NEW` transaction merges a suspended entity, flushes a change to the copy, and assigns the old value again. It rolls back.
- **Cause:** The check took each update to the instance's old value for the undoing of another writer.
- **Fix:** The check refuses only if [the row had another value before the merge](unchanged-inner-save-undoes-other-booking.md).
- **Test:** `InnerUpdateTest.innerTransactionMayRestoreAValueOfItsMergedCopy` failed without the fix.
