# One missing or short segment makes a cleaned backup restore nothing

Status: open
Rank: 4
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** `restore` exits with 8, and copies nothing, if a cleaned backup or a fleet's lacks a segment or its end, or any backup lacks its first one.
- **Tried:** [Four fixes](restore-copies-nothing-from-damaged-backup.md) restore every prefix that is a state of the store, and `xalog salvage` writes the readable rows of the rest, with partial transactions.
- **Proof that no consistent store can result:** In one backup the missing segment deletes a row of another segment, and in a second it does not. Without it and the index, they are equal, so no set of the remaining rows is a state that both have had. An index shows which rows are lost, but not their values. A fleet's store that ends before the cut splits transactions.
- **Untried:** With an intact index, a store whose lost rows answer `DATA_CORRUPTED`. The log cannot open without a listed segment.
- **Test:** `a_backup_that_lacks_its_first_segment_restores_the_rows_of_the_others` in `end_to_end/backup/damage.rs`, expected to fail.
