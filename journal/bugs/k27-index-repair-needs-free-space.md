# An index repair does not finish on a full volume

Status: open
Scripts: none (K27)

- **Found by:** a model's [review](../storage-review.md), on the simulated disk.
- **Symptom:** if most tables are lost on a full volume, their keys get `OVERLOADED` until the operator adds space. Nothing is lost.
- **Cause:** the repair sorts the lost entries in temporary tables, and the reserve has room for a merge only.
- **Fix:** none, and none was built. A reserve for the sort would be the size of the index, a tenth of a store of small rows or more. Repairing a few tables at a time would fit, but reads the whole log once for each group, with the cleaner paused. A volume that fills during a repair refuses values, as at any other time.
- **Test:** the expected failure `a_lost_index_is_repaired_on_a_full_volume` in `crates/xalog-engine/tests/engine/reserve.rs`.
