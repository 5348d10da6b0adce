# An inner `save` is refused if a column has rounded a `BigDecimal` of the entity

Status: fixed
Rank: 3
Scripts: none

- **Found by:** a model tester, on real processes. A regression since 0.3.0.
- **Symptom:** A request writes 1.005 to a column with two decimal places. A later `REQUIRES_NEW` `save` of that unchanged instance rolls back.
- **Cause:** The merge wrote 1.005 over 1.01, and the check took each update to the instance's old value for the undoing of another writer.
- **Fix:** The check [compares the row before the merge](unchanged-inner-save-undoes-other-booking.md), and `ColumnValues` permits a column's rounding.
- **Test:** `InnerUpdateTest.innerMergeMayRewriteOnlyTheValuesThatColumnsHaveRounded` failed without the fix.
