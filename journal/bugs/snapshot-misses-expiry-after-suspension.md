# After a suspension, a snapshot misses the expiry of a sibling's commit

Status: fixed
Scripts: evidence/snapshot-misses-expiry-after-suspension

- **Found by:** a model tester, on real processes.
- **Symptom:** a machine was suspended with a branch in doubt until its sibling's commit had expired. A snapshot showed half of the transaction.
- **Cause:** snapshots took the vote's age from the monotonic clock alone, which had stopped.
- **Fix:** `measure_vote_age_ms` takes the greater of both clocks' ages, for snapshots, `GetTransaction` and `GetBranch`.
- **Test:** `a_vote_is_old_if_only_the_wall_clock_has_advanced` in `crates/xalog-engine/tests/engine/snapshots.rs`.
