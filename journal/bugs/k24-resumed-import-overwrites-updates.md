# A resumed import wrote rows again, over about 40,000 acknowledged updates

Status: fixed
Scripts: known/known-k24-resumed-import-overwrites-updates (K24)

- **Found by:** a model tester.
- **Symptom:** an import stopped at a locked key, an application updated the visible rows, and the repeated command overwrote them with status 0.
- **Cause:** the progress was that of the slowest connection, and each run formed other batches under random XIDs.
- **Fix:** every run forms the same batches, and the progress counts them for each connection. XIDs name the run, connection, batch and attempt, so the next run finds the commits after the last save from their outcomes. If those may have expired, it refuses. A progress row in each commit lost, because scans and exports would show it; `GetTransaction` lost, because it needs the operator role. Progress files of 0.2.0 are refused. An import is still not atomic and an export is no snapshot, as documented: a branch is limited to 64 MiB, and a backup is the snapshot.
- **Test:** `end_to_end/transfer/resumption.rs`, the first three tests.
