# A node retried a failed sync of `log/replica`, and kept serving

Status: fixed
Scripts: core19/failed-sync-of-replica-file-is-retried

- **Found by:** a model tester, on real processes. 0.2.0 has it too.
- **Symptom:** The sync fails with `EIO` during `add-mirror` or `drop-mirror`. The node repeats it every second and shows no error in `xalog mirrors`, although a failed sync is to end the process. No loss was seen.
- **Cause:** Of the two callers of `OpenStore::write_state`, one stopped the engine only in a group, and the other never.
- **Fix:** `write_state` itself stops the engine after any error except a full volume. On real processes the node exits with 1 after one failed sync, for both commands.
- **Second fix:** In that run, `drop-mirror` printed `dropped`, because a node whose engine had stopped listed no mirrors. It now refuses that request.
- **Test:** `a_failed_sync_of_the_state_files_stops_the_node` in `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`.
