# Two transient read errors leave a damaged value in a restored store

Status: open
Scripts: storage13/transient-read-error-damages-restored-store

- **Found by:** a model tester, on real processes. It is a regression.
- **Symptom:** Two consecutive reads of one block of an intact backup fail during `restore --accept-data-loss`. The store gets zeros there, and `restore` exits with 8 and blames the backup. That row gets `DATA_CORRUPTED`, also after a repetition into the same directory. The backup is unchanged.
- **Cause:** `SalvagedFile::read_at` returns zeros after one immediate retry, and `restore` cannot tell them from damage in the backup.
- **Fix:** None was tried, for lack of time. The fix that caused it stays, because [one bad sector then left no row](restore-copies-nothing-at-bad-sector.md). Left to try: name the I/O error, and let a repetition replace the damaged segments of a store that has not served.
- **Test:** `crates/xalog-mirror/src/backup/tests.rs`, `two_transient_read_errors_leave_no_damage_in_a_restored_store`, is expected to fail.
