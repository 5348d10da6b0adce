# One unreadable block in a backup's segment makes `restore` copy nothing

Status: fixed
Scripts: operator11/restore-copies-nothing-at-bad-sector, operator11/verify-passes-backup-with-unreadable-tail

- **Found by:** a model tester, on real processes. 0.2.0 has it too.
- **Symptom:** With `EIO` for one block, `restore` exited with 8 and installed nothing. If the block was in the unused rest of a segment, `verify` and `backup` had passed that backup.
- **Cause:** The copy reads whole files, and failed with the first chunk of a segment that it could not read. That is right for a mirror or a backup, which have another source or another chance.
- **Fix:** A restore reads the backup's segments through the reader of `verify`, which returns zeros for a block that fails twice. The checksums then report it as damage if a record was there. The backup's manifest covers its last batch, so zeros there cannot pass for a torn tail.
- **Test:** `crates/xalog-backup/src/backup/tests.rs`, `a_restore_treats_an_unreadable_block_like_a_block_of_zeros`.
