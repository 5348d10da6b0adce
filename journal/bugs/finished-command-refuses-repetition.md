# A `restore` or `export` that is killed at its end refuses its repetition

Status: fixed
Scripts: none

- **Found by:** a model tester.
- **Symptom:** The manual says to repeat an interrupted command. A single store's `restore --accept-data-loss` then exited with 4, and an `export` with 2. Neither said that its output was complete.
- **Cause:** Both took their own result for somebody else's data. A repeated restore examined an accepted copy only if it was damaged, and only a fleet's export resumed after it had renamed a file.
- **Fix for `restore`:** It succeeds if the directory has the backup's store ID and last batch, no node has served it, and its segments are intact. A damaged one is [repaired as before](transient-read-error-damages-restored-store.md).
- **Fix for `export`:** While the progress file exists, it shows that the file is this command's, and the repetition finishes. A command with other flags or stores no longer renames that file back, also for a fleet. Once the progress file is deleted, nothing identifies the file, and a success could pass an old export for a new one. That refusal stays, and says that an export's file of that name is complete.
- **Test:** `a_finished_restore_can_be_repeated_until_its_store_has_served` in `crates/xalog/tests/end_to_end/backup.rs`, and `an_export_that_is_killed_after_it_has_named_its_file_can_be_repeated` in `transfer/snapshots.rs`, which needs root.
- **Changed test:** The last assertion of `a_repeated_restore_repairs_a_store_whose_loss_is_accepted_and_accepts_an_intact_one` required the refusal.
