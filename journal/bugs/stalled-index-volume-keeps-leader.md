# A leader whose `index/` volume stalls is never replaced

Status: open
Scripts: groups/stalled-index-volume-keeps-leader

- **Found by:** a model tester, on real processes.
- **Symptom:** `index/` is on its own volume, which stalls under load. Once the checkpoint is overdue, every new branch gets `OVERLOADED` until the stall ends or an operator runs `transfer-leadership`. Nothing is lost.
- **Cause:** only the log's progress can depose a leader.
- **Tried:** no code. The obvious rule, to step down after some seconds at the full backlog, is worse than the bug: the successor inherits the backlog, so if one checkpoint takes longer than that on every member, the group never serves again. It needs evidence that the followers' index volumes work, as the rule for a stalled sync has.
- **Test:** `crates/xalog-simulation/src/group/directed_tests.rs`, `leader_whose_checkpoints_stall_is_replaced`, which is expected to fail.
