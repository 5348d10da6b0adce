# `restore` copies nothing from a backup with a damaged record at the end of its log

Status: fixed
Scripts: operator2/restore-copies-nothing-from-damaged-backup, final10/restore-copies-nothing-at-checkpoint-batch

- **Found by:** a model tester.
- **Symptom:** Status 8 and no file, where the manual promised all that is readable. A short or missing segment does the same. Nothing wrong is served, and the backup is unchanged.
- **Cause:** A restore copies a snapshot, which exists only for a log that opens.
- **Fix:** If the damage follows the checkpoint, `restore` copies the log up to it, names the last record and exits with 8. That is a state that a crash could have left. `--accept-data-loss` does not apply, because more is lost than the operator expected.
- **Second fix:** A model tester found that the first version hid the damage before that record, and refused a last segment that is short (core9/truncated-restore-hides-other-damage, core9/restore-refuses-short-newest-segment). Both are fixed, with the test `a_backup_whose_last_segment_is_short_restores_its_earlier_records_and_names_their_damage`.
- **Third fix:** A log that the cleaner has never touched is a valid state wherever it ends. If the batch at the checkpoint or anything before it keeps such a log from opening, `restore` copies it up to its first damage, without the index.
- **What `restore` still refuses:** Nothing is copied if the restore is a fleet's, or the log's first batch is lost. In a cleaned log, nothing is copied if an older segment is missing or short, the checkpoint or its batch is unusable, or the cleaner has run since the checkpoint. Two backups that differ only in a missing segment are equal without it, and nothing says which of its keys were deleted or overwritten later, so no set of the remaining rows is a state that the store has had. The same holds for a cut after a cleaner's pass, which may have dropped a value that only a cut record replaces. A fleet's store that ends before the cut splits transactions. A copy of the files as they are would not open. A store with an intact index is [an exception](missing-segment-restores-nothing.md).
- **Fourth fix:** [`xalog salvage`](../salvage.md) writes the readable rows of all of these.
- **Wrong guess:** It seemed enough that the cleaner has not run since the checkpoint. An earlier pass may have dropped a value that a record in the checkpoint's own batch replaces, and the cut log would lack that key altogether. The same files result if the key had been deleted long before, and the damaged record wrote another one.
- **Test:** `end_to_end/backup/damage.rs`: `a_backup_with_a_damaged_record_after_its_checkpoint_restores_its_earlier_records`, `a_backup_with_a_damaged_batch_at_its_checkpoint_restores_its_earlier_records`, `a_cleaned_log_is_not_cut_before_its_checkpoint`, and `a_backup_that_lacks_its_first_segment_is_salvaged`.
