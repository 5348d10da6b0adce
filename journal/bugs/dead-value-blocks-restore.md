# One flipped bit in a dead value made a backup unrestorable, and no run noticed it

Status: fixed
Scripts: operator/dead-value-blocks-restore (K23)

- **Found by:** a model tester.
- **Symptom:** later runs kept the damaged file and exited with 0, `verify` said that no data is lost, and `restore` refused.
- **Cause:** a run never read the files that it kept, and a restore refused a segment with a wrong batch checksum as a mirror does, although it has no other source.
- **Fix:** a run checks every batch, value and table that it keeps or receives, and fetches damaged kept files again. A restore copies damaged segments, lists the faults, and exits with 8 only if they may affect a row. Cost: each run reads the whole backup from its device, and a restore reads its result once. Value checksums also reject damage that the cleaner of 0.2.0 copied under a valid batch checksum.
- **Test:** `end_to_end/backup/damage.rs`: `a_backup_replaces_the_damaged_files_that_it_would_keep`, `a_damaged_backup_restores_its_intact_rows_with_the_status_that_verify_predicts`, `a_damaged_value_under_a_valid_batch_checksum_fails_the_backup`.
