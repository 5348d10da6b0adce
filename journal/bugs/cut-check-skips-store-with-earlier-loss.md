# A store that once had an accepted loss passes the check of every later fleet restore

Status: fixed
Scripts: operator2/cut-check-skips-store-with-earlier-loss

- **Found by:** a model tester.
- **Symptom:** A fleet restore did not run on such a store. `status --endpoints` exited with 0, although a transaction was split.
- **Cause:** An accepted loss exempted the store for ever.
- **Fix:** A restore and an accepted loss record their time, and a loss exempts a store only from earlier restores. A comparison with the store's incarnation in the cut needs no clock, but would still exempt a loss between the backup and the restore. Cost: the operator must accept a loss after the other stores' restores, by the machines' clocks.
- **Later:** [Timelines](../timelines.md) replaced this fix.
- **Test:** `end_to_end/fleet/timelines.rs`, `a_store_that_is_not_restored_needs_a_waiver_whenever_it_has_accepted_a_loss`.
