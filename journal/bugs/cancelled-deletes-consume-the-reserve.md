# On a full volume, branches that start with a delete and are rolled back use up the reserve

Status: fixed
Scripts: space2/cancelled-deletes-consume-the-reserve

- **Found by:** a model tester, as a gap in [the limit on outcomes](outcomes-consume-the-reserve.md).
- **Symptom:** a manager that releases no outcomes sent a delete, and then a put with the prepare. After about 100,000 such branches every delete got `STORAGE_FULL`, also after a restart.
- **Cause:** a branch is admitted by its first request, and leaves an outcome however it ends.
- **Fix:** the node counts the branches that are rolled back while it refuses work that frees nothing. Above one for each 2 KiB of a segment, it starts only deletes that commit in their first request, until space is freed. A plain threshold of free space lost: it would also refuse a JTA manager's deletes after decisions had used the reserve. The cost: in that state two-phase deletes get `STORAGE_FULL`. The count starts again at a restart, and one-request deletes that fail or find no row still add outcomes.
- **Test:** `deletes_that_are_rolled_back_leave_the_reserve_for_other_deletes` in `crates/xalog-engine/tests/engine/reserve.rs`.
