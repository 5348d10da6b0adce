# The rehearsal of one store's backup ignores `--presume-commit`

Status: fixed
Scripts: none

- **Found by:** a model tester that reviewed [the flag](backup-rehearsal-commits-undecided-booking.md), on real processes.
- **Symptom:** `restore --rehearsal --presume-commit` of a backup that is no fleet's exits with 0 and no warning, and the copy's one-sync branches stay in doubt. `--presume-abort`, `--commit` and `--rollback` exit with 4 for such a backup.
- **Cause:** `FleetRestoreArguments::has_flags` omits `presume_commit`.
- **Fix:** `has_flags` includes it, so the command exits with 4 before it writes anything.
- **Test:** `the_rehearsal_of_one_store_refuses_the_decision_flags_of_a_fleet` in `end_to_end/backup.rs`.
