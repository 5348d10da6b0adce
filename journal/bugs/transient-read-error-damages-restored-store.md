# A repeated fleet restore does not repair a counter that the first has committed while it was unreadable

Status: open, in part
Rank: 4
Scripts: storage13/transient-read-error-damages-restored-store

- **Found by:** a model tester, on real processes. It is a regression.
- **Symptom:** Two consecutive reads of one block of an intact backup fail during `restore --accept-data-loss`. The store gets zeros there, and `restore` exits with 8 and blames the backup. That row gets `DATA_CORRUPTED`, also after a repetition into the same directory. The backup is unchanged.
- **Cause:** `SalvagedFile::read_at` returns zeros after one immediate retry, and `restore` cannot tell them from damage in the backup.
- **Fix:** `restore` copies a damaged file again after 0.5 s and after 2 s more, and its message no longer blames the backup alone. On real processes, two or four consecutive read errors at any read of a segment left no damage. Cost: a backup with real damage takes 2.5 s longer to restore, and its damaged files are copied three times.
- **Second fix:** A block that is unreadable for all three copies is restored as zeros, with status 8, and a repetition kept them after a fleet restore or `--accept-data-loss`. Until the store has served, a repetition now overwrites each damaged batch with the backup's. Whole files cannot be replaced, because a fleet restore has appended its decisions. The first version required a header or the manifest to [identify the batch](distinct-damage-blocks-start.md), and so stopped at a marker in a zeroed segment; the backup is the origin of the copy, so that is unnecessary. On real processes, a repetition repaired a value whose damage in the backup had been undone.
- **Still open:** The backup has no index, a counter's block is unreadable during the first run, and that run commits a branch which holds the counter. By the code, a row whose [fields](../field-updates.md) that branch adds to is affected too, also with an index. The commit writes the damage as a new version, which no batch of the backup replaces. The repetition exits with 8 again, and a restore into an empty directory has the counter. Refusing that first run was rejected, like the option below.
- **Tried, and undone:** If damage remained, the repetition staged the backup's differing files, and installed them if all were intact, to make the decisions again. The test then failed with "this copy of the log is ahead of the file set", and so did a repetition on real processes. An installation never moves a log back, and the first run's decisions follow the backup's end. That rule protects every follower's confirmed batches, so it got no exception for a case whose error already names the remedy.
- **Options that lost:** Failing at a read error, because [one bad sector then left no row](restore-copies-nothing-at-bad-sector.md).
- **Test:** `crates/xalog-backup/src/backup/tests.rs`, `two_transient_read_errors_leave_no_damage_in_a_restored_store`. `a_repeated_restore_replaces_a_block_that_has_become_readable` and `a_repeated_restore_repairs_a_store_whose_loss_is_accepted_and_accepts_an_intact_one` check the second fix. `a_repeated_restore_repairs_a_counter_whose_holder_the_first_has_committed` is expected to fail.
