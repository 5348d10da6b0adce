# A slow clock during a restore lets a split fleet pass its check

Status: fixed
Scripts: none

- **Found by:** a model, by reading, and then reproduced on real processes of format 3 with `libfaketime`.
- **Symptom:** `xalog restore` runs for one store with a clock that is an hour behind. `status --endpoints` exited with 0, although a booking was only on the other store. That store had either voted after an earlier, unchecked restore from the same cut, or was not restored and had accepted a loss within that hour.
- **Cause:** The check ordered a restore, a first vote and an accepted loss by their machines' clocks.
- **Fix:** [Timelines](../timelines.md). Both fleets now get status 8, and the restored store refuses votes.
- **Test:** `crates/xalog/tests/end_to_end/fleet/timelines.rs`, `one_store_may_be_restored_again_only_until_another_has_voted` and `a_store_that_is_not_restored_needs_a_waiver_whenever_it_has_accepted_a_loss`.
