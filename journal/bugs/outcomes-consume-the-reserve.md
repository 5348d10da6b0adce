# On a full volume, outcomes use up the reserve, and deletes are then refused for good

Status: fixed
Scripts: storage/outcomes-consume-the-reserve

- **Found by:** a model tester.
- **Symptom:** a manager that never releases outcomes sent a `Rollback` after each refused `Execute`. After about 160,000, deletes and `ReleaseOutcomes` got `STORAGE_FULL`.
- **Cause:** all work without values could use the reserve, on the assumption that it frees space. The rollback of an unknown XID and a read-only branch only add an outcome.
- **Fix:** such work is a third kind of write, which may use the headroom and one segment of the reserve. Refusing it as soon as values are refused was rejected: reads in a branch would stop whenever another process fills the volume. `ReleaseOutcomes` may now use the first spare segment. The cost: at that limit the rollback of an unknown XID gets `STORAGE_FULL`, and so does a branch that starts with a read and would delete later. A branch that starts with a delete and is then rolled back needed [another limit](cancelled-deletes-consume-the-reserve.md).
- **Test:** `crates/xalog-engine/tests/engine/reserve.rs`: `rollbacks_of_unknown_xids_leave_the_reserve_for_deletes` and `read_only_branches_leave_the_reserve_for_deletes`.
