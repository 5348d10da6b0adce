# An empty mirror exited if its first snapshot lacked inodes

Status: fixed
Scripts: none

- **Found by:** a model, which followed a tester's lead by adding a mirror to volumes with 3 to 13 free inodes.
- **Symptom:** With 6 or 7, the mirror exited during the installation, because it could not create `log/manifest.tmp` or `log/identity.tmp`. Nothing was lost.
- **Cause:** The [check before an installation](only-mirror-still-runs-out-of-inodes.md) counted 64 reserved inodes, although an empty directory has no reserve. It also omitted the identity file. Its test had neither a reserve nor a checkpoint.
- **Fix:** Reserved inodes count only once their files have been listed, and an installation needs four. The mirror now refuses the snapshot, and `xalog mirrors` names the count. On real volumes, none of the 11 mirrors exits.
- **Test:** `an_empty_follower_that_lacks_inodes_refuses_its_first_snapshot_and_keeps_running` in `crates/xalog-simulation/tests/simulation/followers/space.rs` for the reserve, and `a_snapshot_that_lacks_inodes_fails_before_the_commit_of_its_installation` in `crates/xalog-replication/src/replica/space.rs`, which now also runs with a checkpoint, for the identity.
