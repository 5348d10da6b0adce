# Two transient read errors leave a damaged value in a restored store

Status: open, in part
Rank: 4
Scripts: storage13/transient-read-error-damages-restored-store

- **Found by:** a model tester, on real processes. It is a regression.
- **Symptom:** Two consecutive reads of one block of an intact backup fail during `restore --accept-data-loss`. The store gets zeros there, and `restore` exits with 8 and blames the backup. That row gets `DATA_CORRUPTED`, also after a repetition into the same directory. The backup is unchanged.
- **Cause:** `SalvagedFile::read_at` returns zeros after one immediate retry, and `restore` cannot tell them from damage in the backup.
- **Fix:** `restore` copies a damaged file again after 0.5 s and after 2 s more, and its message no longer blames the backup alone. On real processes, two or four consecutive read errors at any read of a segment left no damage. Cost: a backup with real damage takes 2.5 s longer to restore, and its damaged files are copied three times.
- **Still open:** A block that is unreadable for all three copies is restored as zeros, with status 8. A repetition into the same directory does not replace it after a fleet restore or with `--accept-data-loss`, so the message asks for an empty directory. Replacing the segments of a directory that may serve was not built.
- **Options that lost:** Failing at a read error, because [one bad sector then left no row](restore-copies-nothing-at-bad-sector.md).
- **Test:** `crates/xalog-backup/src/backup/tests.rs`, `two_transient_read_errors_leave_no_damage_in_a_restored_store`. `a_repeated_restore_replaces_a_block_that_has_become_readable` is expected to fail.
