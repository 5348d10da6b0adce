# A failed `backup` makes a backup of 0.2.0 unreadable for 0.2.0

Status: fixed
Scripts: operator17/failed-backup-upgrades-old-backup

- **Found by:** a model tester, on real processes. A regression of [the copy of a backup's role file](damaged-role-file-blocks-restore.md).
- **Symptom:** The new `backup` runs against a node of 0.2.0, and exits with 6. `backup` and `restore` of 0.2.0 then fail with `log/replica has format version 3`.
- **Cause:** Opening the directory added the missing `log/replica.copy`, and rewrote `log/replica` with it, before the node was contacted.
- **Fix:** A run repairs both files only after it has installed its snapshot. Cost: a failed run leaves a damaged role file as it is.
- **Test:** `a_backup_gets_the_copy_of_its_role_file_only_after_a_snapshot_is_installed` in `crates/xalog-backup/src/backup/tests.rs`.
