# `restore` copies nothing from a backup that lacks a segment before its intact checkpoint

Status: fixed
Scripts: fleet12/intact-checkpoint-prevents-prefix-restore

- **Found by:** a model tester, on real processes, in [the fix for damaged backups](restore-copies-nothing-from-damaged-backup.md).
- **Symptom:** A backup of a log that was never cleaned has a missing or short segment before its checkpoint. `restore` exits with 8 and copies no log. Without `index/checkpoint`, the same backup is restored up to the damage. The backup is unchanged.
- **Cause:** `describe_intact_prefix` reads from the log's start only if the log does not open and no tip follows the checkpoint. Neither step examines the older segments.
- **Fix:** It reads from the start if a segment before the checkpoint is missing, or shorter than the manifest lists. On real processes, backups of 0.1.0, 0.2.0 and this release are restored up to either kind of damage, and intact ones whole.
- **Options that lost:** Always reading from the start would cut the log at any damaged value, where `restore` keeps every other row.
- **Test:** `crates/xalog/tests/end_to_end/backup/damage.rs`, `a_backup_that_lacks_a_segment_before_its_checkpoint_restores_its_earlier_records`.
