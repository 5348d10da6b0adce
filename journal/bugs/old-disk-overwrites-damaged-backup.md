# A node on an old disk overwrote a newer backup that had one unreadable block

Status: fixed
Scripts: known/old-disk-overwrites-damaged-backup

- **Found by:** a model tester.
- **Symptom:** one failed read or flipped bit in a backup let a run replace it by a shorter history, with status 0.
- **Cause:** a damaged directory has no tip, and the comparison of histories passed without one.
- **Fix:** the manifest names the last record of a damaged backup, and the run is refused if that is unreadable too. The last readable batch header lost as evidence, because the damage may hide later ones.
- **Test:** `xalog-mirror/src/backup/tests.rs`, `an_old_disk_does_not_overwrite_a_backup_after_any_failed_read`; `end_to_end/backup/damage.rs`, `a_backup_whose_end_is_unknown_is_not_overwritten`.
