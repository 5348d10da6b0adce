# On a nearly full volume, an interrupted backup left the previous one without its index

Status: fixed
Scripts: known/full-backup-volume-deletes-previous-index

- **Found by:** a model tester.
- **Symptom:** a run deleted the old tables to make room, and then failed.
- **Cause:** backups shared that step with mirrors, whose node waits for them.
- **Fix:** a backup skips it, and fails for lack of space.
- **Test:** `xalog-mirror/src/backup/tests.rs`, `a_backup_that_fails_for_lack_of_space_keeps_the_previous_index`.
