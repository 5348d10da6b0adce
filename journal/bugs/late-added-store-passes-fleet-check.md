# The fleet check accepts an added store that answers only after the restored ones

Status: fixed
Scripts: restores/late-added-store-passes-fleet-check

- **Found by:** a model tester, on real processes, in [the first fix](fleet-check-accepts-added-store.md).
- **Symptom:** The first check listed a store that the backup lacked, and that was still starting. It exited with 6, and the next one with 0. That store kept its halves of ten discarded bookings.
- **Cause:** `xalog status` checked the stores that had answered, and confirmed the restored ones. Only an unconfirmed store refuses one outside its cut.
- **Fix:** A check sends no confirmation while a listed endpoint shows no serving leader. That includes a follower that is listed alone, with which the first run exited with 0. `backup` and `resolve` apply the same rule to a leader that has just been deposed.
- **Second cause:** The only store of a cut is confirmed from the start, so no check refused a later store at all. The rule now applies to it until its first vote or commit. My first tests had one restored store, and showed that by failing with the fix.
- **Cost:** A new store with records needs a waiver beside such a store. A restored fleet waits for every listed store. A lost one is left out and waived, as before. A group's members must be joined by `+` in that check.
- **Test:** `a_check_confirms_no_store_while_a_listed_one_does_not_answer`, `a_check_confirms_no_store_while_a_listed_one_shows_only_a_follower` and `a_store_that_a_cut_of_one_store_lacks_needs_a_waiver` in `end_to_end/fleet/timelines.rs`.
