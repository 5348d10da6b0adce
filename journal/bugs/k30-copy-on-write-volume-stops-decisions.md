# A full btrfs volume nearly stops decisions

Status: open
Scripts: none (K30)

- **Found by:** a model's [tests of file systems](../file-systems.md).
- **Symptom:** about 100 of 3,000 commits were answered in 5 s. A thin device that runs out fails a sync, which stops the node. Nothing is lost.
- **Cause:** an overwrite needs new blocks there, so the spare segments hold no space. A thin device does not report its free space at all.
- **Fix:** none, and none was built. `chattr +C` would make btrfs overwrite in place, but not after a snapshot, and ZFS has no such flag. The node warns of these file systems at its start.
- **Test:** `a_full_btrfs_volume_is_announced_as_unsupported_and_loses_nothing` in `crates/xalog/tests/scenarios/full_volume.rs` checks that nothing is lost. There is no expected failure, because it would assert a speed.
