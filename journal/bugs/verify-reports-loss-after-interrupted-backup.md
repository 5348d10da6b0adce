# `verify` reported lost records in an intact backup whose last run was killed

Status: fixed
Scripts: operator/verify-reports-loss-after-interrupted-backup, operator1/verify-calls-torn-group-corruption

- **Found by:** a model tester.
- **Symptom:** status 8 after a kill between the renames of the checkpoint and the manifest, and for a mirror that lost power while it wrote several batches.
- **Cause:** `verify` and `dump` ignored `log/install`, and likewise a mirror's `log/group`. Opening a replica finishes both, but changes files.
- **Fix:** a file system keeps changes in memory, and the real opening code runs on it. `restore` reads through it too, so it no longer writes to a backup. Teaching `verify` each file lost, because it repeats that code.
- **Test:** `xalog-mirror/src/backup/tests.rs`, `a_backup_that_is_killed_at_any_step_passes_verification_unchanged` and `a_torn_group_of_batches_is_no_damage`.
