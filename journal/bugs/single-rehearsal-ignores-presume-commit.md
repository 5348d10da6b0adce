# The rehearsal of one store's backup ignores `--presume-commit`

Status: open
Rank: 4
Scripts: uploads/single-rehearsal-ignores-presume-commit

- **Found by:** a model tester that reviewed [the flag](backup-rehearsal-commits-undecided-booking.md), on real processes.
- **Symptom:** `restore --rehearsal --presume-commit` of a backup that is no fleet's exits with 0 and no warning, and the copy's one-sync branches stay in doubt. `--presume-abort`, `--commit` and `--rollback` exit with 4 for such a backup.
- **Cause:** `FleetRestoreArguments::has_flags` omits `presume_commit`.
- **Fix:** No fix has been tried.
- **Test:** The script, expected to fail.
