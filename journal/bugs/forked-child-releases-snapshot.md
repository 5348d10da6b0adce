# A forked Python child that leaves a `with snapshot:` block releases its parent's snapshot

Status: fixed
Scripts: connectors/forked-child-releases-snapshot

- **Found by:** a model tester, on real processes.
- **Symptom:** The parent's next read raised `SnapshotExpiredError` after the child's `sys.exit`.
- **Cause:** `FleetSnapshot.close` sent its releases from any process.
- **Fix:** Only the process that created a snapshot releases it.
- **Test:** `test_forked_child_does_not_release_its_parents_snapshot`.
