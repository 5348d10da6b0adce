# With a clock behind an earlier loss, one old client undoes `accept-data-loss`

Status: open
Scripts: coordinator8/slow-clock-after-earlier-loss-marks-stale

- **Found by:** a model tester, on real processes, in [the fix for an unset clock](slow-clock-lets-client-undo-accepted-loss.md).
- **Symptom:** A store has accepted a loss or had a fleet restore, and restarts twice after its backup. The next `accept-data-loss` runs with a clock that is behind the first. An old client then marks the store stale for every client. Nothing is lost.
- **Cause:** `accept_data_loss` skips the incarnations of the lost history only if the clock is before 13 January 2026, not whenever it is behind the backup's counter.
- **Fix:** None. The counter is also the time of the loss, which the larger step would put 12 days ahead. Left to try: record that time separately.
- **Test:** `crates/xalog-coordinator/tests/in_process/evidence.rs`, `old_client_does_not_undo_a_loss_that_was_accepted_with_a_clock_behind_an_earlier_loss`, expected to fail.
