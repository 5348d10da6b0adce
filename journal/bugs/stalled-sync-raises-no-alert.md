# A node whose sync never returned was healthy to `/health` and to every alert

Status: fixed
Scripts: contracts/stalled-sync-raises-no-alert

- **Found by:** a model tester, on real processes of 0.2.0.
- **Symptom:** no commit was answered, and the node reported `serving`. So did a node whose only mirror was down.
- **Cause:** `serving` meant that nothing had failed, and a sync is measured only when it returns.
- **Fix:** every second an empty read waits for the log's end and for a mirror's confirmation. After 5 s the node is `blocked`: `/health` is 503, `xalog_serving` is 0 and `XalogNodeNotServing` fires. It costs a replicated store one confirmation a second. A stall of the thread that serves `/metrics` fires `XalogNodeDown`, as before.
- **Test:** `crates/xalog/tests/scenarios/overload/monitoring.rs`, `a_node_is_blocked_while_its_sync_does_not_return`; `deploy/alerts.test.yml`.
