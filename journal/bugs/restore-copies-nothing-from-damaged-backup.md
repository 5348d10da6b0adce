# `restore` copies nothing from a backup with a damaged record at the end of its log

Status: open
Scripts: operator2/restore-copies-nothing-from-damaged-backup

- **Found by:** a model tester.
- **Symptom:** Status 8 and no file, where the manual promised all that is readable. A short or missing segment does the same. Nothing wrong is served, and the backup is unchanged.
- **Cause:** A restore copies a snapshot, which exists only for a log that opens.
- **Fix:** None; docs/backup.md now names the case, and `xalog dump`. Two options were considered and not built. A copy of the files as they are would not open either. A log that is cut before the damage would drop acknowledged commits, and may end before its index or its fleet's cut.
- **Test:** `end_to_end/backup/damage.rs`, `a_backup_with_a_damaged_last_record_restores_its_earlier_records`, expected to fail.
