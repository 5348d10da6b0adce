# A refused first `backup` leaves a directory that 0.2.0 cannot use

Status: no broken promise
Scripts: operator19/refused-first-backup-blocks-old-release

- **Found by:** a model tester, on real processes.
- **Symptom:** The new `backup` runs against a node of 0.2.0 into a missing directory, and exits with 6. The `backup` of 0.2.0 then refuses that directory with `log/replica has format version 3`.
- **Cause:** A new directory gets its role file before the node answers.
- **Fix:** None. The directory holds no backup, the message names the cause, and no release promises to read a later one's files. Delete the directory. An existing backup [stays unchanged](failed-backup-upgrades-old-backup.md).
- **Test:** None.
