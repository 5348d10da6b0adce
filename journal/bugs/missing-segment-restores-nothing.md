# A missing or short segment makes a cleaned backup or a fleet's restore nothing if it has no index

Status: open, in part
Rank: 4
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** `restore` exits with 8, and copies nothing, if a cleaned backup or a fleet's lacks a segment or its end, or any backup lacks its first one.
- **Tried:** [Four fixes](restore-copies-nothing-from-damaged-backup.md) restore every prefix that is a state of the store, and `xalog salvage` writes the readable rows of the rest, with partial transactions.
- **Proof that no consistent store can result:** In one backup the missing segment deletes a row of another segment, and in a second it does not. Without it and the index, they are equal, so no set of the remaining rows is a state that both have had. An index shows which rows are lost, but not their values. A fleet's store that ends before the cut splits transactions.
- **Fix, for a store with an intact index:** If no prefix can be restored, `restore` reads zeros for the missing bytes of each segment before the checkpoint, as it does for unreadable blocks. The lost rows answer `DATA_CORRUPTED`, all others are current, and the status is 8. On real processes, a backup without its sealed segment served the other rows, and a rebuild of its index was refused.
- **Limit:** The zeros are a damaged record, so such a store has no backup and takes no member. A model tester followed the manual's repair of a damaged value in vain; the manual now names the export into a new store.
- **Still open:** A backup without an index, or without the segment of its checkpoint, by the proof above.
- **Second reader:** A model has checked the proof, and found no gap.
- **Test:** `a_fleet_restore_reports_a_missing_segment_and_a_repetition_fills_it` in `crates/xalog-backup/src/backup/tests.rs`. In `end_to_end/backup/damage.rs`, `a_backup_that_lacks_its_first_segment_restores_the_rows_of_the_others`. `a_backup_that_lacks_its_first_segment_and_its_index_restores_the_rows_of_the_others` is expected to fail.
