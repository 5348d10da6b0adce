# A store that once had an accepted loss passes the check of every later fleet restore

Status: fixed
Scripts: operator2/cut-check-skips-store-with-earlier-loss

- **Found by:** a model tester.
- **Symptom:** A fleet restore did not run on such a store. `status --endpoints` exited with 0, although a transaction was split.
- **Cause:** An accepted loss exempted the store for ever.
- **Fix:** A restore and an accepted loss record their time, and a loss exempts a store only from earlier restores. A comparison with the store's incarnation in the cut needs no clock, but would still exempt a loss between the backup and the restore. Cost: the operator must accept a loss after the other stores' restores, by the machines' clocks.
- **Test:** `end_to_end/fleet/cut.rs`, `a_loss_that_was_accepted_before_a_fleet_restore_does_not_exempt_a_store_from_it`.
