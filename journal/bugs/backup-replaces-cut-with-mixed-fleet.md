# A fleet backup replaces the only consistent cut with a fleet that is restored in part

Status: fixed
Scripts: operator7/backup-replaces-cut-with-mixed-fleet, final10/backup-replaces-good-cut-with-split-fleet

- **Found by:** a model tester, on real processes.
- **Symptom:** A scheduled backup ran after a fleet restore had missed one store. It exited with 0 and deleted the previous cut. Restoring that store then passed the check, with a split booking.
- **Cause:** Only `status` and `resolve` compared the restored cuts.
- **Fix:** `backup --endpoints` does too, between its snapshots and its cut, and exits with 8. Cost: such a fleet has only backups of single stores until it is restored or the loss is accepted, also after [a false alarm](fast-clock-at-restore-blocks-backups.md).
- **Undone:** b584fab refused only the directory of the restored cut, and warned in others. A second schedule's backup then replaced its consistent cut with a split one, and exited with 0.
- **Test:** `crates/xalog/tests/end_to_end/fleet/cut.rs`, `a_backup_does_not_replace_the_cut_with_a_fleet_that_is_restored_in_part`.
