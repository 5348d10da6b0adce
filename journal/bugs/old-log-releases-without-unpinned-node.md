# A copy of the log releases its own run although an endpoint of that run is omitted

Status: fixed
Scripts: coordinator8/old-log-releases-without-unpinned-node

- **Found by:** a model tester, on real processes.
- **Symptom:** The log is copied while a listed endpoint has never answered. The run later commits on that node too. `resolve` on the copy, with `--endpoints` that omit the node, releases the commit and exits with 0. The node's branch is then rolled back.
- **Cause:** `PinTable::start_epoch` forgets the unanswered endpoints that are no longer listed. The default endpoints of `resolve` include them.
- **Fix:** The log keeps each unanswered endpoint with the epochs that have listed it. Later runs release no outcome of those epochs until it has answered. A run with `repin_endpoints` had the same fault for a pinned endpoint, and now counts every endpoint as unanswered at its start. Cost: after a mistyped endpoint, the outcomes that those runs had not released stay on the nodes.
- **Options that lost:** Treating those epochs as lost would also leave their unmarked transactions to an operator, although a vote names every participant. Waiting for the omitted endpoint would stop all releases after a typing error.
- **Earlier logs:** One of 0.1.0 or 0.2.0 has not recorded such endpoints, and has [its own fix](old-decision-logs-split-commits.md).
- **Test:** `crates/xalog-coordinator/tests/in_process/lost_epochs.rs`, `old_log_keeps_the_outcomes_of_a_run_whose_unanswered_endpoint_is_omitted` and `old_log_keeps_the_outcomes_of_a_run_that_has_repinned_an_omitted_endpoint`.
