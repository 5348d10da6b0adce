# After a restore with a slow clock, an old client undoes the next `accept-data-loss`

Status: open
Scripts: fleet12/slow-clock-step-blocks-second-restore

- **Found by:** a model tester, on real processes, in [the fix for a slow clock](slow-clock-after-earlier-loss-marks-stale.md).
- **Symptom:** A backup is restored with a clock that is behind its last accepted loss. It is restored again with a correct clock, within 68 minutes of that earlier loss. A client of the first restore then marks the store stale for every client. Nothing is lost.
- **Cause:** `SLOW_CLOCK_COUNTER_STEP` puts the first restore's counter 4,096 s ahead, so the second restore's counter is below that lost history.
- **Fix:** None, and none was built. The second restore sees only the backup and its clock, which are the same whether or not the first took place. Removing the step brings back the earlier bug, which needs only one restore.
- **Options that lost:** Adding two steps to a correct clock within that time puts that restore ahead of the next one after it, so the outage would need no wrong clock. Adding them to every correct clock moves the earlier loss by as much, and changes nothing. Left to try: let the operator or a refused client supply the lost history's incarnation, which needs a new flag or request.
- **Test:** `crates/xalog-coordinator/tests/in_process/evidence.rs`, `old_client_does_not_undo_a_loss_that_was_accepted_soon_after_one_with_a_slow_clock`, expected to fail. The test before it is its control.
