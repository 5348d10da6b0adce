# `export --last-committed` keeps resuming a snapshot that refuses a key, also after that branch is decided

Status: fixed
Scripts: history/export-resumes-refused-snapshot

- **Found by:** a model tester, on real processes.
- **Symptom:** After the operator had decided the branch, each repetition still exited with 5 at its key.
- **Cause:** A refusal that lasts for the snapshot's whole life was an ordinary `LOCK_CONFLICT`, so the export kept the snapshot.
- **Fix:** That error has `needs_new_snapshot`. The export then releases the snapshot, and says that the next run starts again.
- **Options that lost:** Releasing it after any `LOCK_CONFLICT` would discard the rows before a branch that only awaits its decision.
- **Cost:** One protocol field, which a store of 0.3.0 does not set.
- **Test:** `export_abandons_a_snapshot_that_refuses_a_key_for_its_whole_life` in `crates/xalog/tests/end_to_end/transfer/snapshots.rs`.
