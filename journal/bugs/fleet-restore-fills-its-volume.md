# A fleet restore hangs or fails on a volume that has room for the backup

Status: fixed
Scripts: operator15/fleet-restore-fills-its-volume

- **Found by:** a model tester.
- **Symptom:** With 2 MiB beyond the backup's size, `restore` printed nothing and had not ended after 20 s. With 5 to 20 MiB, it sometimes failed with `cannot write log/manifest.tmp: No space left on device`, although its own reserve held megabytes.
- **Cause:** `decide_branches` opens an engine, whose writer waits for a new head segment of 4 MiB without a timeout. With more space, the engine's spare segments and reserve fill the volume, and the last steps [did not use that reserve](accept-data-loss-ignores-reserve.md).
- **Fix:** The last steps use the reserve. If the log lacks space and syncs nothing for 5 s, `restore` exits with 4 and names the volume. A repetition with more space resumes. On a real volume, 6 to 40 MiB then sufficed, and 2 MiB ended with that error.
- **Cost:** The first space check still covers only the copy, so that error comes after it. On a nearly full volume, a sync that takes over 5 s can cause it too.
- **Test:** `a_fleet_restore_on_a_nearly_full_volume_succeeds_or_fails_and_resumes` in `crates/xalog-backup/src/backup/tests.rs`.
