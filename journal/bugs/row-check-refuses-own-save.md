# The row check fails an outer transaction for the entity's own inner merge

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes.
- **Symptom:** Two `REQUIRES_NEW` bookings saved one suspended order, the second beside a `JdbcTemplate` insert. Both committed, and the outer transaction rolled back. A regression since 0.3.0.
- **Cause:** The second merge discarded the saved values, so [the row check](save-undoes-query-booking.md) expected those of the original's old snapshot.
- **Fix:** [The inner merge is refused](../spring-entity-changes.md#merges-of-suspended-instances) before any vote.
- **Cost:** The inner transaction must load the entity itself, or join the outer one.
- **Test:** The program now ends at its first merge, which `SuspendedMergeTest.innerMergeIsRefusedBeforeTheOuterTransactionRestoresTheOldValue` covers.
