# A segment with a damaged live value keeps every later tombstone

Status: fixed
Scripts: none

- **Found by:** a model's reading of the cleaner; reproduced on the simulated disk.
- **Symptom:** Until the value is repaired or overwritten, no tombstone is dropped, and a store with many deletes grows. Nothing is lost.
- **Cause:** The cleaner left the segment out of all work, so its horizon stayed the lowest.
- **Fix:** It gets a live list like any other, which needs only the index. That does not cover a sealed segment with prepare records, or a full volume, on which no list is written.
- **Test:** `crates/xalog-engine/tests/engine/cold_cleaning.rs`, `a_segment_with_a_damaged_live_value_keeps_no_tombstone`.
