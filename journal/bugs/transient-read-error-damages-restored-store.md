# Two transient read errors left a damaged value in a restored store

Status: fixed
Scripts: storage13/transient-read-error-damages-restored-store

- **Found by:** a model tester, on real processes. It is a regression.
- **Symptom:** Two consecutive reads of one block of an intact backup fail during `restore --accept-data-loss`. The store gets zeros there, and `restore` exits with 8 and blames the backup. That row gets `DATA_CORRUPTED`, also after a repetition into the same directory. The backup is unchanged.
- **Cause:** `SalvagedFile::read_at` returns zeros after one immediate retry, and `restore` cannot tell them from damage in the backup.
- **Fix:** `restore` copies a damaged file again after 0.5 s and after 2 s more, and its message no longer blames the backup alone. On real processes, two or four consecutive read errors at any read of a segment left no damage. Cost: a backup with real damage takes 2.5 s longer to restore, and its damaged files are copied three times.
- **Second fix:** A block that is unreadable for all three copies is restored as zeros, with status 8, and a repetition kept them after a fleet restore or `--accept-data-loss`. Until the store has served, a repetition now overwrites each damaged batch that it can [identify](distinct-damage-blocks-start.md) with the backup's. Whole files cannot be replaced, because a fleet restore has appended its decisions. What stays damaged is reported with status 8 again, and a restore into an empty directory replaces it: a sealed segment without any header, or a damaged counter that a decision has made permanent. On real processes, a repetition repaired a value whose damage in the backup had been undone.
- **Options that lost:** Failing at a read error, because [one bad sector then left no row](restore-copies-nothing-at-bad-sector.md).
- **Test:** `crates/xalog-backup/src/backup/tests.rs`, `two_transient_read_errors_leave_no_damage_in_a_restored_store`. `a_repeated_restore_replaces_a_block_that_has_become_readable` and `a_repeated_restore_repairs_a_store_whose_loss_is_accepted_and_refuses_an_intact_one` check the second fix.
