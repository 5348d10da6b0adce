# A restart of a promoted mirror needed the operator while the other mirror caught up

Status: fixed
Scripts: mirrors2/restart-after-promotion-needs-operator

- **Found by:** a model tester who tested the fixes, on real processes.
- **Symptom:** the second start called the intact, lagging mirror rolled back, and asked for `--accept-split-brain-risk`.
- **Cause:** [the rule of evidence](old-mirror-is-witness-after-restart.md) demanded every confirmed batch, also of earlier epochs, which only the promoted directory had.
- **Fix:** a witness has promised the node's last epoch, which is later than all of those. So only the confirmed batches of that epoch can show that it is old.
- **Test:** `crates/xalog-simulation/tests/simulation/mirror_evidence.rs`, `a_promoted_mirror_restarts_without_a_decision_while_the_other_catches_up`.

The script's `--drop` variant had another cause. The current mirror is dropped while the other is down, and the node restarts before the other has caught up. The start did not ask the `dropping` mirror, and the other looked rolled back. A start that lacks a witness now asks that mirror. If it is one, it promises the new epoch like any member, and is dropped again. Asking without its promise would miss a successor that starts in between. I took these for the steps of a start with both mirrors and a drop, [which was wrong](dropping-witness-hides-promotion.md). The tests are `a_node_restarts_without_a_decision_while_a_drop_is_pending` and `a_dropping_mirror_that_has_promised_a_successor_is_no_witness` in `mirror_witness.rs`.
