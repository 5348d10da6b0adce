# A store that the first fleet check omits passes later, if release 0.3.0 ran the restore or a clock was wrong

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, as what remains of [the undated store](undated-added-store-passes-fleet-check.md).
- **Symptom:** The operator omits a store that joined after the backup from the first check, although the manual asks for it. Later checks accept it if release 0.3.0 ran the restore, or if the clocks put its creation after the restore. They also accept it once a restored node that runs 0.3.0 has logged its timeline. It keeps its halves of the discarded transactions.
- **Proof:** In one run the store commits a transaction with the fleet before the restore. In another it is created afterwards, and commits the same branch alone. Without a right time of the restore and of the creation, every store has the same records in both, and the second is the normal way to add a store.
- **Tried:** Refusing such a store beside an undated restore [stopped the backups of healthy fleets](upgraded-sole-store-fails-backup.md).
- **Second reader:** A model has checked the proof, and found no gap. It leaves only the refusal of both runs, which is what was tried.
- **Test:** `a_store_that_the_first_check_of_a_restore_by_the_previous_release_omits_fails_the_next_one` in `end_to_end/fleet/timelines.rs`, expected to fail.
