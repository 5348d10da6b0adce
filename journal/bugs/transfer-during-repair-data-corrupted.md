# A read whose repair was interrupted got `DATA_CORRUPTED`

Status: fixed
Scripts: record/transfer-during-repair-data-corrupted

- **Found by:** a model tester, on real processes.
- **Symptom:** a leader handed over while reads waited for a damaged batch. They got the error that calls for an operator, although both followers had the value. A mirror that was briefly unreachable had the same effect.
- **Cause:** a repair that was abandoned, or whose call failed, counted as one that no copy could supply.
- **Fix:** a repair repeats its call until the mirror answers or its session ends. If the node has then stopped, or has no connected copy, the read gets `UNAVAILABLE`.
- **Test:** `crates/xalog-simulation/tests/simulation/followers/damage.rs`, `a_repair_that_no_follower_has_refused_is_not_reported_as_corruption`.
