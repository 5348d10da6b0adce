# `verify` passed backups that `restore` refuses

Status: fixed
Scripts: operator/verify-passes-unrestorable-backup

- **Found by:** a model tester.
- **Symptom:** status 0 for a store that is not at the cut, a damaged or missing `log/replica`, and a damaged `fleet.json`.
- **Cause:** `verify` checked each directory as a plain store, and `fleet.json` had no checksum.
- **Fix:** `verify` opens a backup with the function that `restore` uses, and compares its branches in doubt with `fleet.json`. That file has a checksum; one without it is still read.
- **Test:** `end_to_end/fleet/cut.rs`, `verify_compares_every_store_with_the_fleet_manifest`; `end_to_end/backup/damage.rs`, `verify_and_restore_both_refuse_a_backup_without_an_intact_role`.
