# An index repair does not finish on a full volume

Status: fixed
Scripts: none (K27)

- **Found by:** a model's [review](../storage-review.md), on the simulated disk.
- **Symptom:** if most tables are lost on a full volume, their keys get `OVERLOADED` until the operator adds space. Nothing is lost.
- **Cause:** the repair sorts the lost entries in temporary tables, and the reserve has room for a merge only.
- **Fix:** A repair that lacks space halves its number of tables, oldest first, and then sorts one table's keys in more and more parts. Tables alone are not enough, because one of a recent run may span every key. Each part reads the whole log with the cleaner paused, so this is slow; the repair returns to its whole size once the space has doubled. A reserve for the sort lost: it would be the size of the index. The new tables still need the space of the lost ones.
- **Test:** `a_lost_index_of_ascending_keys_is_repaired_on_a_full_volume` and `a_lost_index_of_scattered_keys_is_repaired_on_a_full_volume` in `crates/xalog-engine/tests/engine/reserve.rs`. The earlier expected failure gave away the tables' space and the reserve, so no index could have fitted.
