# A node whose volume stays full answers `OVERLOADED`

Status: open
Scripts: none

- **Found by:** the group simulation, in one of about 540 seeds that all permit full volumes.
- **Symptom:** another process fills a sole voter's volume twice. About 5 s later, a delete waits for 2 s and gets `OVERLOADED` ("the memtable flush is behind"), which does not name the volume. The refusal is retryable.
- **Cause:** not confirmed. Probably [the reserve is gone](k28-another-process-takes-the-reserve.md), so the flush has no space, and the memtables reach their limit.
- **Fix:** none yet. `STORAGE_FULL` for every throttled request on a full volume would be wrong for deletes that only outrun a working flush. The checkpointer would have to report that it waits for space.
- **Test:** `xalog-simulation --group --trace 418`, with `may_have_damaged_tables` drawn at probability 1 in `group.rs`, failed shortly before the commit that added this file.
