# The cleaner recycles a segment with a bad sector, and the node then cannot restart

Status: fixed
Scripts: core15/cleaner-recycles-bad-sector

- **Found by:** a model tester, on real processes. A regression of [cleaning past a bad sector](bad-sector-needs-operator.md).
- **Symptom:** A node without mirrors cleans a segment with an unreadable block in a dead value, and logs nothing. While that file is the open head segment, every start exits with 1. Nothing is lost.
- **Cause:** A recycled file becomes a head segment without being written, and a start reads all of the last one.
- **Fix:** The cleaner logs the block, and the file is deleted instead of recycled. So is a victim that is shorter than its listed length, which [failed a start](short-spare-segment-blocks-restart.md) in the same way. Cost: one zero fill.
- **Limit:** The mark is in memory, so a crash between the checkpoint that retires the victim and the next write of the manifest loses it. That case, and a bad sector that the cleaner does not read, remain a bad sector after the log's end.
- **Test:** `a_victim_with_a_bad_sector_is_not_recycled` and `a_victim_that_is_truncated_after_its_last_batch_is_not_recycled` in `crates/xalog-engine/tests/engine/read_errors.rs`.
