# A store that was empty at the fleet check makes the next backup's restore ask for decisions

Status: fixed
Scripts: ages/empty-store-vote-blocks-restore

- **Found by:** a model tester, on real processes. It was a regression of an unreleased fix.
- **Symptom:** A store was empty at the check after a fleet restore. For its later votes, `xalog transaction` gave no decision, and a restore needed flags.
- **Cause:** The check logged no timelines on an empty store, because it would then have had records, and needed a waiver after a repeated restore.
- **Fix:** The check logs them, with an entry for the store itself that has the sequence number which this record gets if no other precedes it. The store counts as empty until its log passes that number. A new kind of row would have needed format 5, and this works with nodes of 0.3.0.
- **Test:** `an_unused_store_needs_no_waiver_after_earlier_checks_and_restores` in `end_to_end/fleet/timelines.rs`.
