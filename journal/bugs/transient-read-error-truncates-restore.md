# A transient read error makes `restore` drop commits of an intact backup

Status: fixed
Scripts: operator15/transient-read-error-truncates-restore

- **Found by:** a model tester, on real processes. It is a regression that no release had.
- **Symptom:** One block after the checkpoint is unreadable for 300 ms. `restore` copies 110 of 200 records, exits with 8, and advises `accept-data-loss`.
- **Cause:** The scan for the log's end got zeros for that block. Only the later copy of the files [was repeated](transient-read-error-damages-restored-store.md).
- **Fix:** `restore` opens and scans the backup again after 0.5 s and after 2 s more. It truncates the log only if all three scans end at the same batch, and copies nothing if they end at different ones. For a block that stays unreadable for longer, the message asks for `verify` and a repetition before `accept-data-loss`. Cost: a restore up to real damage takes two more scans and 2.5 s.
- **Options that lost:** Retrying each block would take 2.5 s for every bad sector. Keeping the longest scan would need the backup to stay locked between the scans.
- **Test:** `crates/xalog-backup/src/backup/tests.rs`, `transient_read_errors_do_not_truncate_a_restored_log`.
