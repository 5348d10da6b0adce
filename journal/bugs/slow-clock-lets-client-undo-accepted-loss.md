# After `accept-data-loss` with an unset clock, one old client marks the store stale again

Status: fixed
Scripts: operator7/slow-clock-lets-client-undo-accepted-loss

- **Found by:** a model tester, on real processes.
- **Symptom:** The store refused every client until the loss was accepted again. Nothing was lost.
- **Cause:** With a clock before 2026, the incarnation counter continued from the backup's, as that of the lost history had.
- **Fix:** It then skips 2^20 values. Doing so with every clock lost: the counter is also the time of the loss, which a second restore would put 12 days ahead. A lost history that has accepted a later loss of its own still needs a correct clock. [A store with an earlier loss](slow-clock-after-earlier-loss-marks-stale.md) has a smaller step.
- **Test:** `crates/xalog-coordinator/tests/in_process/evidence.rs`, `old_client_does_not_undo_a_loss_that_was_accepted_with_an_unset_clock`.
