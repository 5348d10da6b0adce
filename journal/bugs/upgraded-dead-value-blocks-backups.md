# A damaged dead value in a sealed segment of an earlier release ends backups and rebuilds

Status: open, in part
Rank: 3
Scripts: operator2/upgraded-dead-value-blocks-backups, space2/upgraded-damaged-sector-blocks-backups

- **Found by:** a model tester, in the fix of another bug.
- **Symptom:** Without mirrors, one flipped bit in such a value made `clean --segment`, `backup` and a rebuild fail for good, while `verify` reported no loss. 0.2.0 recovered.
- **Cause:** The fix for misplaced blocks refused every old sealed batch whose checksum fails, because its records could be another segment's.
- **Fix:** Such a batch is accepted if the mismatches of its values' checksums add up to exactly the mismatch of its own, which proves that no record has changed. Accepting it whenever some value fails lost: a misplaced block damages a value at its edge too.
- **Still open:** damage that covers both values and their checksums, such as a zeroed sector. `verify` now reports it as damage to the log, and the batch's other values are [refused too](misplaced-block-passes-checksums.md). The cleaner now [rewrites the old segments](../damage-by-batch.md#old-segments) by itself, which prevents it from then on, and a follower repairs it.
- **Tried:** Accepting damage that ends before its record's last value was built and undone: it [lost a prepared branch](misplaced-block-loses-prepared-branch.md).
- **Why no general fix is left to try:** In one execution, a sector of dead values is zeroed. In the other, the batch had a record with a tombstone, and a misdirected write replaced it with a record of rows, of the same length and with a zeroed sector. The batches differ only in a stored checksum that matches neither. A sweep of the index cannot tell them apart, because it has no location for a tombstone or a decision, and may have dropped both. Cleaning is right in the first, and in the second lets a rebuild revive a deleted row. Only a new repair that writes every tombstone and decision again from the index could do without the batch.
- **Test:** `a_damaged_dead_value_of_an_earlier_version_stops_neither_a_rebuild_nor_the_cleaner` in `xalog-engine/tests/engine/format.rs`; `damage_across_a_dead_value_of_an_earlier_version_and_its_checksum_is_cleaned` is expected to fail.
