# On XFS the inode reserve is lost, and deletes or all requests stop

Status: open
Scripts: core15/xfs-loses-inode-reserve

- **Found by:** a model tester.
- **Symptom:** Other files take every inode of the only mirror's XFS volume once, under load. The store's reserved, free and used inodes together then fell by 15 to 55% in 13 of 13 runs, and did not on ext4. In 2 runs, deletes were refused or reads timed out until other files were deleted. A single node lost its 64 reserved inodes, but finished its deletes. Nothing is lost.
- **Cause:** XFS frees an unlinked inode in the background, so `InodeReserve::run_with_inode` deletes further reserved files, up to all of them for one new file. Inferred: XFS then releases a wholly free chunk of 64 inodes, and does not allocate it again while its inode count exceeds the limit.
- **Attempt:** A script that imitates that loop on XFS deleted at most one file for each new one if it waited up to 50 ms for the inode, and two if it did not. It did not reproduce the large loss, so it proves no fix.
- **Test:** `a_delayed_release_of_inodes_does_not_consume_the_reserve` in `crates/xalog-simulation/tests/simulation/mirror_space.rs` is expected to fail. It shows the repeated deletion, and not the loss of a chunk.
