# A restart of a promoted mirror needed the operator while the other mirror caught up

Status: open, in part
Scripts: mirrors2/restart-after-promotion-needs-operator

- **Found by:** a model tester who tested the fixes, on real processes.
- **Symptom:** the second start called the intact, lagging mirror rolled back, and asked for `--accept-split-brain-risk`.
- **Cause:** [the rule of evidence](old-mirror-is-witness-after-restart.md) demanded every confirmed batch, also of earlier epochs, which only the promoted directory had.
- **Fix:** a witness has promised the node's last epoch, which is later than all of those. So only the confirmed batches of that epoch can show that it is old.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, `a_promoted_mirror_restarts_without_a_decision_while_the_other_catches_up`.

The script's `--drop` variant remains. The current mirror is dropped while the other is down, and the node restarts, even after SIGTERM, before the other has caught up. Both mirrors run and are intact, but the start waits for `--accept-split-brain-risk`; 0.2.0 served. Nothing is lost. A start does not ask the `dropping` mirror, and the other lacks confirmed batches of the node's last epoch, so it looks rolled back. Left to try: ask a `dropping` mirror too, and accept it as a witness. `a_node_restarts_without_a_decision_while_a_drop_is_pending` in `mirror_open_bugs.rs` shows it, and is expected to fail.
