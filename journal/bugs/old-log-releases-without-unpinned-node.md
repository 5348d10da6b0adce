# A copy of the log releases its own run although an endpoint of that run is omitted

Status: open
Scripts: coordinator8/old-log-releases-without-unpinned-node

- **Found by:** a model tester, on real processes.
- **Symptom:** The log is copied while a listed endpoint has never answered. The run later commits on that node too. `resolve` on the copy, with `--endpoints` that omit the node, releases the commit and exits with 0. The node's branch is then rolled back.
- **Cause:** `PinTable::start_epoch` forgets the unanswered endpoints that are no longer listed. The default endpoints of `resolve` include them.
- **Fix:** None yet. Left to try: record the first epoch of each unanswered endpoint, and treat the epochs since then as lost when it is omitted.
- **Test:** `crates/xalog-coordinator/tests/in_process/lost_epochs.rs`, `old_log_keeps_the_outcomes_of_a_run_whose_unanswered_endpoint_is_omitted`, expected to fail.
