# After an upgrade through 0.2.0, `Rollback` proved the rollback of a commit that had expired under 0.1.0

Status: fixed
Scripts: none

- **Found by:** a model, by reading [the fix for lookups](upgrade-through-0.2.0-forgets-expired-outcomes.md). An engine test confirmed it.
- **Symptom:** 0.1.0 commits a branch, and its outcome expires. 0.2.0 then runs the store for ten minutes without a retention period. After the next upgrade, `Rollback` of that XID had no `retained_age_ms`, which tells the caller that the branch never committed.
- **Cause:** only `GetTransaction` used the time of the first start of 0.2.0 as a horizon. The retained age used the saved horizon, which 0.2.0 never wrote.
- **Fix:** both use the same horizon. Cost: a replicated or restored store that 0.2.0 created looks the same, so it now [reports the rollback of an unknown XID as unproven](upgrade-hides-rollbacks.md) too. Its retained age reaches back to its first start, so a caller that knows the age of its request still has the proof.
- **Test:** `crates/xalog-engine/tests/engine/format.rs`, `a_rollback_of_an_unknown_xid_is_unproven_after_an_upgrade_from_version_1_through_version_2`.
