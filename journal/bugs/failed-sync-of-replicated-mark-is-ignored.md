# A failed sync of the property `replicated` did not end the node

Status: fixed
Scripts: storage17/failed-sync-of-replicated-mark-is-ignored

- **Found by:** a model tester, on real processes, in [the fix for lost state files](member-without-both-replica-files.md). It was never released.
- **Symptom:** `EIO` from the manifest's sync, while a store got its first mirror, was only a warning. Nothing was lost.
- **Cause:** That fix wrote the manifest in a job of its own, which logged every error. By reading, the job could also outlive a leader's engine, and replace a follower's manifest.
- **Fix:** It uses the engine's `save_property`, which ends the node on such an error, and which the engine's close waits for.
- **Test:** `a_failed_sync_of_the_replicated_mark_stops_the_node` in `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`.
