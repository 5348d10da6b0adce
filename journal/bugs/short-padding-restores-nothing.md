# `restore` copies nothing if a short segment has lost only unused bytes

Status: fixed
Scripts: operator15/short-padding-restores-nothing

- **Found by:** a model tester, on real processes, in [the fix for a short segment](intact-checkpoint-prevents-prefix-restore.md).
- **Symptom:** The last 4 KiB of a full head segment are cut off, after its last batch. `restore` exits with 8 and copies no log.
- **Cause:** The scan passed that segment, but only the last scanned one was exempt from the manifest's length.
- **Fix:** Every head segment that the scan has read is exempt. `restore` copies all records, and still exits with 8. A cleaned log is scanned only from its checkpoint, so an older short segment [still prevents its restore](restore-copies-nothing-from-damaged-backup.md).
- **Test:** `end_to_end/backup/damage.rs`, `a_segment_that_lacks_only_unused_bytes_is_restored_with_every_later_record`.
