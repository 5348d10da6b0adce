# A node whose volume stays full answers `OVERLOADED`

Status: fixed
Scripts: none

- **Found by:** the group simulation, in one of about 540 seeds that all permit full volumes.
- **Symptom:** another process fills a sole voter's volume twice. About 5 s later, a delete waits for 2 s and gets `OVERLOADED` ("the memtable flush is behind"), which does not name the volume. The refusal is retryable.
- **Cause:** [the reserve is gone](k28-another-process-takes-the-reserve.md), so the flush has no space, and the memtables reach their limit.
- **Fix:** while the last checkpoint has failed for lack of space, a throttled request gets `STORAGE_FULL`.
- **Option that lost, not built:** `STORAGE_FULL` for every throttled request on a full volume would be wrong for deletes that only outrun a working flush.
- **Test:** `a_throttle_names_the_volume_while_the_flush_lacks_space` in `crates/xalog-engine/tests/engine/reserve.rs`.
