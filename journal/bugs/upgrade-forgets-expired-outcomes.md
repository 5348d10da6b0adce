# An outcome that expired under 0.1.0 looks like no branch after the upgrade

Status: fixed
Scripts: operator/upgrade-forgets-expired-outcomes

- **Found by:** a model tester.
- **Symptom:** A fleet restore rolled back a branch whose sibling had committed, and exited with 0.
- **Cause:** 0.1.0 did not record that outcomes had expired, and a missing horizon read as "none".
- **Fix:** A new log records its format version. A store with neither that nor the properties of 0.2.0 takes the time of its upgrade as the horizon. Cost: on such a store, a missing branch of an older transaction is "unknown", even if it never had a retention period. A store that has already run 0.2.0 was [a second bug](upgrade-through-0.2.0-forgets-expired-outcomes.md).
- **Lost option:** the format version of the identity file. Mirrors and backups encode it afresh.
- **Test:** `crates/xalog-engine/tests/engine/format.rs`, `lookup_on_a_store_of_version_1_shows_heuristic_decisions_and_doubts_missing_outcomes`.
