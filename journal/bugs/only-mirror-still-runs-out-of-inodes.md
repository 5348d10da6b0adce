# The only mirror runs out of inodes if other files take them under load

Status: open, in part
Rank: 3
Scripts: groups12/only-mirror-still-runs-out-of-inodes

- **Found by:** a model tester, as a gap in [the mirrors' inode reports](mirror-without-inodes-stops-store.md).
- **Symptom:** Other files take every free inode of the only mirror, or of the only live follower, while the node creates about 110 segments a second. Reads and writes time out until inodes are freed. No row was wrong. It showed in 5 of 7 runs with 64 KiB segments, and in 0 of 4 with 256 KiB or 1 MiB. In simulation, paced overwrites of 300 rows left deletes refused instead. Once, a follower exited because it could not create `log/manifest.tmp` during an installation.
- **Cause:** From reading and from the controls: the node limits itself by the mirror's last report, which comes about once a second. Until the next, batches can take all 64 reserved inodes. The mirror keeps none for a snapshot, which alone frees some. `ensure_free_space` checks no inodes, and `ENOSPC` after an installation's commit is fatal.
- **Fix:** A mirror counts its inodes before each batch that opens a segment. If it uses its reserve, and its last report was more than 8 higher, it refuses that batch once. That ends the session, and the next one starts with a report, so no message changed. A snapshot is refused unless its files and [four more](empty-mirror-exits-without-inodes.md) have inodes, and batches open no segment with the last six. The cost: one `statvfs` for each segment, and a reconnection of 100 ms.
- **Test:** `the_store_answers_after_fast_writes_before_the_only_follower_reports_its_lack_of_inodes` in `crates/xalog-simulation/tests/simulation/followers/space.rs`, and `a_snapshot_that_lacks_inodes_fails_before_the_commit_of_its_installation` in `crates/xalog-replication/src/replica/space.rs`. On real volumes, `the_store_answers_after_other_files_take_the_inodes_of_the_only_follower_under_load` in `crates/xalog/tests/scenarios/follower_volume.rs` hung in 2 of 3 runs before the fix, and in 0 of 4 after it.

## A process that keeps creating files

It took each inode that the mirror released from its reserve. The mirror then refused snapshots and batches until the other files were deleted.

A new file now gets its inode by the renaming of a reserved file, so that inode is never free. Nodes do the same. Cost: one more directory sync for each new file, only on a volume without a free inode.

On real volumes with 64 KiB segments, 600 rows were overwritten for 10 s and then deleted. The table has the runs in which every delete succeeded within 30 s. The shared machine's load average varied from 20 to 140, which may decide the race below.

| Other files take the inodes | Before | After |
|---|---|---|
| Continuously, ext4 | 0 of 6, and one mirror exited | 13 of 17 |
| Continuously, XFS | 0 of 6 | 0 of 6 |
| Once, ext4 | 9 of 9 | 9 of 9 |
| Once, [XFS](xfs-loses-inode-reserve.md) | 27 of 27 | 26 of 27 |

The tests are `a_delayed_release_of_inodes_does_not_consume_the_reserve` and `a_follower_that_uses_its_reserved_inodes_is_complete_after_each_power_loss` in `followers/space.rs`. A model tester found no lost row in 411 power losses on real volumes, 158 of them between the renaming and its sync.

## A file set with more new files than reserved inodes

It waited for the operator. [The cleaner's budget](filled-mirror-cannot-take-cleaner-output.md) for such a follower now ends after 16 outputs. `the_only_follower_installs_a_file_set_that_has_more_new_files_than_its_reserve_has_inodes` takes the inodes at six different times.

## What remains

Each has an expected failure in `followers/space.rs`. A fix was attempted only for the first. The other two were only analysed, so nothing shows that they cannot be fixed.

- **The inode of a deleted file is free until the reserve is refilled.** On ext4 the refill usually won that race. XFS frees the inode later, and the other process took it. `rows_can_be_deleted_after_another_process_has_taken_the_reserved_inodes_of_the_only_follower` shows the effect. Renaming each deleted or replaced file into the reserve and truncating it was built, and passed 3 of 3 runs on each file system. It was not kept: a deletion preserves a small file for a reader that has it open, whereas that reader could now get the bytes of the next file that uses the inode. No run showed that.
- **Several hundred segments a second** use up the reserve, because the node applies a report only every 100 ms, and the snapshot then needs every segment that the node has written meanwhile. In simulation, 32 concurrent writers of one segment each left 25 reserved inodes, and 50 or more stopped the store. The test is `the_only_follower_keeps_inodes_for_a_file_set_if_the_leader_opens_hundreds_of_segments_a_second`. No fix was attempted.
- **A mirror exits if it loses its last inode during an installation.** That now needs a reserve that is already nearly empty. No fix was attempted. Two were rejected by reading alone: a `manifest.tmp` that is created before the commit can be consumed by the allocation of a spare segment, and a wait after the commit holds the lock that votes need. The test is `a_follower_that_loses_its_last_inode_during_an_installation_keeps_running`.
