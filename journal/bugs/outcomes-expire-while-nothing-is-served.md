# Outcomes expired while the node answered nothing

Status: fixed
Scripts: contracts/outcomes-expire-while-nothing-is-served, core1/paused-node-expires-outcomes

- **Found by:** a model tester, on real processes.
- **Symptom:** The only mirror was down for longer than `--outcome-retention`. The first `Rollback` afterwards reported
  an unanswered, committed write as rolled back.
- **Cause:** The uptime was the monotonic time since the engine opened, which also runs under `SIGSTOP`, during a
  stalled sync and while the store is stale.
- **Fix:** The monitor samples the log every 100 ms. An interval does not count if the store is stale or has no mirror
  to confirm, if pending records made no progress, or if it lasted more than a second. Cost: outcomes last longer on a
  node whose syncs take more than 100 ms. A node cannot tell that its clients are cut off from it, so that time still
  counts.
- **Test:** `xalog-engine/tests/engine/retention_outages.rs`.
