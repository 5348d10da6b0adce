# With a clock behind an earlier loss, one old client undoes `accept-data-loss`

Status: fixed
Scripts: coordinator8/slow-clock-after-earlier-loss-marks-stale

- **Found by:** a model tester, on real processes, in [the fix for an unset clock](slow-clock-lets-client-undo-accepted-loss.md).
- **Symptom:** A store has accepted a loss or had a fleet restore, and restarts twice after its backup. The next `accept-data-loss` runs with a clock that is behind the first. An old client then marks the store stale for every client. Nothing is lost.
- **Cause:** `accept_data_loss` skips the incarnations of the lost history only if the clock is before 13 January 2026, not whenever it is behind the backup's counter.
- **Fix:** With a clock that is more than a minute behind the counter, it skips 4,096 values. That many starts and elections since the backup are covered; after more, run `accept-data-loss` again with a correct clock. Cost: the time of the loss is then 68 minutes after the earlier one, which makes lookups more cautious, and [leaves a second restore in that time unprotected](slow-clock-step-blocks-second-restore.md).
- **Options that lost:** Skipping 2^20 values, with the offset from the clock in a second property, was written and dropped. A later restore of the same backup with a correct clock would stay below that history for 12 days, and `resolve --accept-data-loss` would refuse it for as long. Skipping with every clock gives two restores of one backup the same counter.
- **Test:** `crates/xalog-coordinator/tests/in_process/evidence.rs`, `old_client_does_not_undo_a_loss_that_was_accepted_with_a_clock_behind_an_earlier_loss`.
