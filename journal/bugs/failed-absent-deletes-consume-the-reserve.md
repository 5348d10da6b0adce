# Conditional deletes of absent rows use up the reserve

Status: fixed
Scripts: groups12/failed-absent-deletes-consume-the-reserve

- **Found by:** a model tester, as a gap in [the limit on deletes of absent rows](absent-deletes-consume-the-reserve.md).
- **Symptom:** On a full volume, one-request branches send a `Check` and a `Delete` of an absent key, and nobody releases their outcomes. After about 6,300 with 64 KiB segments, every delete gets `STORAGE_FULL`, also after a restart. Nothing is lost.
- **Cause:** A delete that found no row was counted after its record's admission. A branch that fails earlier logs an outcome too, and the limit on rollbacks exempts one-phase commits.
- **Fix:** A failed one-phase commit counts as a branch that deleted no row. The cost: after many such failures on a full volume, deletes of absent rows are refused sooner. Counting every rollback lost, by reasoning: a resolver's rollbacks would use this share too. Failed deletes of [existing rows](failed-deletes-of-existing-rows-consume-the-reserve.md) needed another fix.
- **Test:** `failed_deletes_of_absent_rows_leave_the_reserve_for_other_deletes` in `crates/xalog-engine/tests/engine/reserve.rs`.
