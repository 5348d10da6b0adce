# On XFS the inode reserve is lost, and deletes or all requests stop

Status: open, in part
Rank: 3
Scripts: core15/xfs-loses-inode-reserve

- **Found by:** a model tester.
- **Symptom:** Other files take every inode of the only mirror's XFS volume once, under load. The store's reserved, free and used inodes together then fell by 15 to 55% in 13 of 13 runs, and did not on ext4. In 2 runs, deletes were refused or reads timed out until other files were deleted. A single node lost its 64 reserved inodes, but finished its deletes. Nothing is lost.
- **Cause:** XFS frees an unlinked inode in the background, so `InodeReserve::run_with_inode` deletes further reserved files, up to all of them for one new file. Inferred: XFS then releases a wholly free chunk of 64 inodes, and does not allocate it again while its inode count exceeds the limit.
- **Fix:** After deleting a reserved file, the operation is repeated each millisecond until the volume reports a free inode, at most 100 times in all. On a loaded machine, deletes stopped in 5 of 7 runs before the fix, and in 0 of 7 after it, with 54 to 56 reserved inodes left.
- **Cost:** On a volume without a free inode, the creation of a file can take 100 ms longer.
- **Test:** `an_operation_deletes_one_file_if_its_inode_is_released_late` in `crates/xalog-engine/src/space/inode_reserve.rs`.
- **Second fix:** A release that took longer still consumed the reserve. A new file now [is a renamed reserved file](only-mirror-still-runs-out-of-inodes.md#a-process-that-keeps-creating-files), so only a new directory waits for a release. `a_delayed_release_of_inodes_does_not_consume_the_reserve` in `crates/xalog-simulation/tests/simulation/followers/space.rs` tests it.

## What remains

XFS does not return every inode of a deleted segment: in one run the store's inodes fell from about 290 to about 143 while its rows were deleted. After the second fix, deletes were refused in 1 of 27 runs, with 29 reserved inodes left. Before it, none of 27 runs stopped, and the fewest left were 37. In concurrent runs of a model tester, deletes stopped in 7 of 63 before it and in 0 of 63 after it. `rows_can_be_deleted_after_another_process_has_taken_the_reserved_inodes_of_the_only_follower` shows the effect of a lost reserve, and is expected to fail.
