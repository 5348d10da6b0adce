# A bad sector on a node with mirrors was never repaired

Status: fixed
Scripts: core11/bad-sector-is-never-repaired

- **Found by:** a model tester, on real processes. 0.2.0 has it too.
- **Symptom:** one block of a segment fails reads until it is rewritten. Its key stayed `DATA_CORRUPTED` although both other copies were intact, and an emptied copy was never filled. Nothing was lost.
- **Cause:** the segment reader reads up to 1 MiB ahead, and blamed a failure on the batch at the start of that range. The repair rewrote that intact batch, failed at the same offset, and gave up.
- **Fix:** the second attempt of a read takes only the bytes that the caller needs, and nothing is read ahead within the range that failed. The tester also predicted that a bad sector after the last batch of a full segment stops every snapshot, since no repair rewrites it. It did, and a snapshot now sends zeros for those blocks if it cannot read them.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/damage.rs`, `a_bad_sector_after_the_first_batch_of_a_segment_is_repaired` and `a_bad_sector_after_the_last_batch_of_a_segment_does_not_stop_a_snapshot`.
