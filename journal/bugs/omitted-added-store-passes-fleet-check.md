# A store that a fleet backup lacks passes if the first check omits it

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, while it fixed [the case of a listed store](fleet-check-accepts-added-store.md).
- **Symptom:** A store joins after a fleet backup. The operator restores that backup, and omits the store from the first check, although the manual asks for every store. Later checks with it exit with 0, and it keeps its halves of the discarded transactions. A backup of one store needs no check before it votes, so there the first vote has that effect.
- **Cause:** A backup cannot name a later store. After the confirmation, nothing tells that store from one that was added after the restore.
- **Tried:** No fix was built. Refusing every unknown store with records would need a waiver for each store that ever joins a restored fleet. The votes would have to name their siblings' timelines, which a foreign manager's do not.
- **Test:** `a_store_that_the_first_check_omits_fails_the_next_one` in `end_to_end/fleet/timelines.rs`, expected to fail.
