# After a fleet restore, the printed `xalog resolve` command fails for a coordinator that has not used every store

Status: fixed
Scripts: tools/resolve-refuses-printed-store-ids

- **Found by:** a model tester, on real processes.
- **Symptom:** The `xalog resolve` command that `restore` prints exited with 2 for a coordinator that had not used every store.
- **Cause:** The coordinator refuses a store that its log lacks, which guards against a wrong ID.
- **Fix:** `resolve` ignores such an ID if it is in the cut of one of the coordinator's stores. A rehearsal prints no such command.
- **Test:** `resolve_accepts_every_store_of_a_cut_for_a_coordinator_that_has_used_only_some` in `end_to_end/fleet/cut.rs`.
