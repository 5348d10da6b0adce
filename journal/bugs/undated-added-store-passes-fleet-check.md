# A store of release 0.3.0 that a fleet backup lacks passes if the first check omits it

Status: fixed
Scripts: none

- **Found by:** a model, while it fixed [the dated case](omitted-added-store-passes-fleet-check.md).
- **Symptom:** The operator omitted a store that joined after the backup from the first check. Later checks accepted it if release 0.3.0 had created it, or served it. It kept its halves of the discarded transactions.
- **Cause:** The check took an absent creation time for one after the restore.
- **Fix:** Beside a dated restore, an undated store with records counts as older, unless a check has accepted it. [An undated restore](undated-restore-accepts-omitted-store.md) stays open.
- **Option that lost:** Dating the store at its first start with the new binary. That misses one which is upgraded after the restore.
- **Cost:** One waiver for a store that `xalog init` of 0.3.0 creates after a restore by this release, and that gets records before any check lists it.
- **Test:** `a_store_of_the_previous_release_that_the_first_check_omits_fails_the_next_one` in `end_to_end/fleet/timelines.rs`.
