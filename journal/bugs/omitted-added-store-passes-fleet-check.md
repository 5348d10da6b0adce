# A store that a fleet backup lacks passes if the first check omits it

Status: fixed
Scripts: none

- **Found by:** a model, while it fixed [the case of a listed store](fleet-check-accepts-added-store.md).
- **Symptom:** A store joins after a fleet backup. The operator restores that backup, and omits the store from the first check, although the manual asks for every store. Later checks with it exit with 0, and it keeps its halves of the discarded transactions. A backup of one store needs no check before it votes, so there the first vote has that effect.
- **Cause:** A backup cannot name a later store. After the confirmation, nothing tells that store from one that was added after the restore.
- **Fix:** A store records when it was created, and a restore [when it ran](../dated-timelines.md). Every check refuses a store with records that is older than the restore and outside its cut, unless an earlier check has accepted it. Refusing every unknown store lost: each one that ever joins a restored fleet would need a waiver. [A restore without that time](undated-restore-accepts-omitted-store.md) still accepts it.
- **Later fixes:** [The archiver's check](archiver-passes-omitted-added-store.md), and [a check of 0.3.0](old-check-clears-added-store.md).
- **Cost:** A waiver for an older, unrelated store that gets records before any check lists it.
- **Test:** `a_store_that_the_first_check_omits_fails_the_next_one` and `a_store_needs_no_waiver_if_a_check_has_accepted_it_or_it_was_created_after_the_restore` in `end_to_end/fleet/timelines.rs`.
