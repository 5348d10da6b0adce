# A store that a fleet backup lacks passes if the first check omits it, and no clock dates it before the restore

Status: open
Rank: 2
Scripts: none

- **Found by:** a model, while it fixed [the dated case](omitted-added-store-passes-fleet-check.md).
- **Symptom:** The operator omits a store that joined after the backup from the first check, although the manual asks for it. Later checks accept it if release 0.3.0 created it or ran the restore, or if the clocks put its creation after the restore. They also accept it once a restored node that runs 0.3.0 has logged its timeline. It keeps its halves of the discarded transactions.
- **Proof, for wrong clocks only:** In one run the store commits a transaction with the fleet before the restore. In another it is created afterwards, and commits the same branch alone. Without a right time, every store has the same records in both, and the second is the normal way to add a store.
- **Untried:** A store that 0.3.0 has created could record its first start with the new binary, as an upper bound of its creation time. That would cover every restore after its upgrade.
- **Considered:** Refusing every undated store would stop the backups of each fleet that 0.3.0 has restored and extended, [as a narrower rule did](upgraded-sole-store-fails-backup.md).
- **Test:** `a_store_of_the_previous_release_that_the_first_check_omits_fails_the_next_one` in `end_to_end/fleet/timelines.rs`, expected to fail.
