# One damaged bit in a backup's `log/replica` makes `restore` copy nothing

Status: fixed
Scripts: operator15/damaged-role-file-blocks-restore

- **Found by:** a model tester, on real processes. 0.2.0 has it too.
- **Symptom:** `restore` exits with 8 and copies no log, although every record is intact.
- **Cause:** A backup was the one role whose file had no copy, and `restore` requires the role.
- **Fix:** A backup has `log/replica.copy` too. `restore` and `verify` read either file, and `backup` repairs both. An older backup gets its copy at its next [successful](failed-backup-upgrades-old-backup.md) run. Cost: one more small file.
- **Options that lost:** Ignoring a damaged role would let `restore` take any directory for a backup.
- **Test:** `end_to_end/backup/damage.rs`, `a_backup_with_a_damaged_role_file_is_restored_and_repaired`.
