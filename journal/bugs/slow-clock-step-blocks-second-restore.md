# After a restore with a slow clock, an old client undoes the next `accept-data-loss`

Status: fixed
Scripts: fleet12/slow-clock-step-blocks-second-restore

- **Found by:** a model tester, on real processes, in [the fix for a slow clock](slow-clock-after-earlier-loss-marks-stale.md).
- **Symptom:** A backup is restored with a clock that is behind its last accepted loss. It is restored again with a correct clock, within 68 minutes of that earlier loss. A client of the first restore then marks the store stale for every client. Nothing is lost.
- **Cause:** `SLOW_CLOCK_COUNTER_STEP` puts the first restore's counter 4,096 s ahead, so the second restore's counter is below that lost history.
- **Fix:** The two restores are sibling [timelines](../timelines.md), and a point of a sibling refuses only its client.
- **First attempt:** After an earlier loss, a correct clock got at least two steps plus half of the time since that loss. The expected failure then passed. But a restore of an older backup knows of no earlier loss, and stayed below that history, so the outage needed no wrong clock: `old_client_does_not_undo_the_restore_of_an_older_backup_soon_after_two_accepted_losses` failed.
- **Second attempt:** `accept-data-loss` refused a clock that is behind the last loss. It cannot tell that from a correct clock after a fast one, which then could restore nothing until it had caught up: `old_client_does_not_undo_a_loss_that_was_accepted_after_one_with_a_fast_clock` failed.
- **Why no other counter helps:** A backup without an earlier loss gets a counter from the clock alone, which must exceed that of every earlier restore with a correct clock. So a correct clock cannot be given a lead, while a slow one needs a lead to pass the lost starts. Only the operator or a refused client could supply the lost history's incarnation, which needs a new flag or request.
- **Test:** `crates/xalog-coordinator/tests/in_process/evidence.rs`, `old_client_does_not_undo_a_loss_that_was_accepted_soon_after_one_with_a_slow_clock`. `old_client_does_not_undo_a_loss_that_was_accepted_with_a_clock_behind_an_earlier_loss` is its control.
