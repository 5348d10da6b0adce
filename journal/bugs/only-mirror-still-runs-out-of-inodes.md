# The only mirror runs out of inodes if other files take them under load

Status: open, in part
Scripts: groups12/only-mirror-still-runs-out-of-inodes

- **Found by:** a model tester, as a gap in [the mirrors' inode reports](mirror-without-inodes-stops-store.md).
- **Symptom:** Other files take every free inode of the only mirror, or of the only live follower, while the node creates about 110 segments a second. Reads and writes time out until inodes are freed. No row was wrong. It showed in 5 of 7 runs with 64 KiB segments, and in 0 of 4 with 256 KiB or 1 MiB. In simulation, paced overwrites of 300 rows left deletes refused instead. Once, a follower exited because it could not create `log/manifest.tmp` during an installation.
- **Cause:** From reading and from the controls: the node limits itself by the mirror's last report, which comes about once a second. Until the next, batches can take all 64 reserved inodes. The mirror keeps none for a snapshot, which alone frees some. `ensure_free_space` checks no inodes, and `ENOSPC` after an installation's commit is fatal.
- **Fix:** A mirror counts its inodes before each batch that opens a segment. If it uses its reserve, and its last report was more than 8 higher, it refuses that batch once. That ends the session, and the next one starts with a report, so no message changed. A snapshot is refused unless its files and [four more](empty-mirror-exits-without-inodes.md) have inodes, and batches open no segment with the last six. The cost: one `statvfs` for each segment, and a reconnection of 100 ms. Not covered: the node applies the report within 100 ms, so several hundred segments a second can still use up the reserve. A snapshot with more new files than the reserve has inodes waits for the operator. Another process that takes an inode between its release and the manifest's write still ends the follower, as in [K28](k28-another-process-takes-the-reserve.md).
- **Test:** `the_store_answers_after_fast_writes_before_the_only_mirror_reports_its_lack_of_inodes` in `crates/xalog-simulation/tests/simulation/mirror_space.rs`, and `a_snapshot_that_lacks_inodes_fails_before_the_commit_of_its_installation` in `crates/xalog-mirror/src/replica/space.rs`. On real volumes, `the_store_answers_after_other_files_take_the_inodes_of_the_only_mirror_under_load` in `crates/xalog/tests/scenarios/mirror_volume.rs` hung in 2 of 3 runs before the fix, and in 0 of 4 after it.

## What remains

A process that keeps creating files takes each inode that the mirror releases from its reserve. On real volumes it left at most 5 of the 64 in each of 7 runs of 30 s. The mirror then refuses snapshots, and in 2 runs also batches, so that a delete timed out. Every run recovered once the files were deleted, and no mirror exited. After a single exhaustion of the inodes, 3 runs kept at least 53.

No fix was tried. Renaming a reserved file instead of deleting it would close the gap for inodes, but changes how every file is created. `rows_can_be_deleted_after_another_process_has_taken_the_reserved_inodes_of_the_only_mirror` in `mirror_space.rs` shows the effect, and is expected to fail.
