# A JSON `String` property rolls the outer transaction back after each `REQUIRES_NEW` booking

Status: fixed
Rank: 3
Scripts: none

- **Found by:** a model tester, on real processes, in a review of bd761235, which caused it.
- **Symptom:** A transaction persisted an entity with the JSON text `{"port":"Kiel"}`, ran a booking that used only xalog, and set a status. It rolled back after the booking had committed. `@ColumnTransformer(write = "lower(?)")` did the same.
- **Cause:** `jsonb` reformats the text, and [the read of the row after a booking](save-undoes-query-booking.md) took that for another writer's change.
- **Fix:** `ColumnValues` compares unequal texts of a JSON object or array as parsed trees, with Spring Boot's `JsonParser`. The read ignores a column whose write expression is more than a cast.
- **Cost:** A booking's statement that changes only such a column is not detected. A merge of such a value [is still refused](transformed-value-refuses-save.md).
- **Options that lost, by reading:** Ignoring JSON columns too would let a `save` undo a statement that changes one.
- **Test:** In `OutdatedEntityExemptionTest`, `valueThatItsColumnTransformsIsNotOutdatedAfterABooking` failed without the fix. `statementThatChangesJsonTextMakesTheEntityOutdated` checks that a real change is still detected.
