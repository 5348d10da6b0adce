# `accept-data-loss` on a restored, unchecked directory removes its cut, so a split fleet passes the check

Status: fixed
Scripts: cuts/accepted-loss-skips-fleet-check

- **Found by:** a model tester, on real processes. Release 0.3.0 has it too.
- **Symptom:** One store of a fleet backup was restored, and then ran `accept-data-loss`. It took writes, and the check beside the unrestored store exited with 0, with a booking on one store only.
- **Cause:** Each new timeline cleared the cut, and only a store with a cut refuses the fleet.
- **Fix:** `accept-data-loss` reads the restore's phase from the index. The new timeline inherits the cut if the check has not passed, if the only store of a cut has not voted, or if the index is unreadable. The manifest also notes the first vote, so a store that has long served needs neither its index nor another check.
- **Option that lost:** Always inheriting the cut, which would stop a store at every accepted loss since its last fleet restore, until a waiver.
- **Cost:** A store with an unreadable index needs the check again if its manifest lacks that note: before its first vote, until the next write of the manifest, or if only 0.3.0 has run it.
- **Test:** `an_accepted_loss_keeps_the_check_that_a_restored_store_awaits`, `an_accepted_loss_keeps_the_check_of_the_only_store_of_a_cut` and `a_restored_store_that_has_voted_needs_no_check_after_an_accepted_loss_without_its_index` in `end_to_end/fleet/timelines.rs`.
