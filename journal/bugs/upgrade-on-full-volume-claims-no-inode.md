# After an upgrade on a full volume, work is refused for a lack of inodes that does not exist

Status: fixed
Scripts: core2/upgrade-on-full-volume-claims-no-inode, space2/upgrade-on-full-volume-reports-no-inode

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** Rollbacks of unknown XIDs, and branches that start with a read, got `STORAGE_FULL`, "no free inode", with 81,886 free.
- **Cause:** A regression: the directory of the new inode reserve needs a block, and its missing files were taken for a lack of inodes.
- **Fix:** Only the missing files for which the volume has no free inode count.
- **Test:** `crates/xalog/tests/scenarios/full_volume.rs`, `a_full_volume_without_an_inode_reserve_serves_the_rollback_of_an_unknown_xid`.
