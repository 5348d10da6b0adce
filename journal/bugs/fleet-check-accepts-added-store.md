# The fleet check accepts a store that was added after the cut

Status: fixed
Scripts: followup/fleet-check-accepts-added-store

- **Found by:** a model tester, on real processes of 0.3.0.
- **Symptom:** A fleet was restored to a time before its third store had joined. That store kept its halves of ten discarded bookings, and the check of all three passed.
- **Cause:** The check compared only the stores of the cut.
- **Fix:** While a store is unconfirmed, every listed store outside its cut must be empty or waived. A plan names the stores of the archive's last round that it lacks, and its restore adds them to the cut, so that omitting one from the check does not pass either. A backup [cannot know of later stores](omitted-added-store-passes-fleet-check.md). Applying the rule after the confirmation too lost: nothing tells such a store from one that was added after the restore.
- **Cost:** A waiver for an unrelated store that is listed in the first check.
- **Test:** `a_store_that_the_cut_lacks_needs_a_waiver_unless_it_is_empty` in `end_to_end/fleet/timelines.rs`, and `a_plan_names_a_store_that_was_added_later_and_its_fleet_check_needs_a_waiver` in `replication/archive/ownership.rs`.
