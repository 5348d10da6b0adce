# The only mirror runs out of inodes if other files take them under load

Status: open
Scripts: groups12/only-mirror-still-runs-out-of-inodes

- **Found by:** a model tester, as a gap in [the mirrors' inode reports](mirror-without-inodes-stops-store.md).
- **Symptom:** Other files take every free inode of the only mirror, or of the only live follower, while the node creates about 110 segments a second. Reads and writes time out until inodes are freed. No row was wrong. It showed in 5 of 7 runs with 64 KiB segments, and in 0 of 4 with 256 KiB or 1 MiB. In simulation, paced overwrites of 300 rows left deletes refused instead. Once, a follower exited because it could not create `log/manifest.tmp` during an installation; that has no test.
- **Cause:** From reading and from the controls: the node limits itself by the mirror's last report, which comes about once a second. Until the next, batches can take all 64 reserved inodes. The mirror keeps none for a snapshot, which alone frees some. `ensure_free_space` checks no inodes, and `ENOSPC` after an installation's commit is fatal.
- **Fix:** None was built, for lack of time.
- **Left to try:** Let `SpaceGuard` answer `SnapshotNeeded` to an append that opens a segment while at most `BACKGROUND_INODE_COUNT` inodes are usable. That snapshot has the unconfirmed head segments too, so it may not fit either. Send the inode count with each append's reply. Make `ensure_free_space` refuse a snapshot that lacks inodes for its files and the manifest.
- **Test:** `the_store_answers_after_fast_writes_before_the_only_mirror_reports_its_lack_of_inodes` in `crates/xalog-simulation/tests/simulation/mirror_space.rs`, an expected failure. The test before it is the control, in which the report comes first.
