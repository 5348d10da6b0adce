# A full btrfs volume nearly stops decisions

Status: open
Rank: 3
Scripts: none (K30)

- **Found by:** a model's [tests of file systems](../file-systems.md).
- **Symptom:** about 100 of 3,000 commits were answered in 5 s. A thin device that runs out fails a sync, which stops the node. Nothing is lost.
- **Cause:** an overwrite needs new blocks there, so the spare segments hold no space. A thin device does not report its free space at all.
- **Fix:** none. `chattr +C` on the data directory was tried on a full volume of 400 MiB. Without a snapshot 1,500 of 1,500 single commits were answered, in 38 s without the flag and in 40 s with it, on a loaded machine. After a snapshot the first commit stopped the node despite the flag: the snapshot shares the blocks of the spare segments and of the reserve, so shortening the reserve frees nothing. No file of the node can hold space against that. The node warns of these file systems at its start.
- **Test:** in `crates/xalog/tests/scenarios/full_volume.rs`: `a_full_btrfs_volume_is_announced_as_unsupported_and_loses_nothing`, and the expected failure `decisions_are_served_on_a_full_btrfs_volume_with_a_snapshot`.
