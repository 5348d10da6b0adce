# The archiver makes a fleet restorable that fails its check

Status: fixed
Scripts: dates/archiver-passes-omitted-added-store

- **Found by:** a model tester, on real processes. Release 0.3.0 has it too.
- **Symptom:** The first check [omitted an added store](omitted-added-store-passes-fleet-check.md), and the next exited with 8. The archiver still wrote complete rounds, and a restore from them hid the split.
- **Cause:** It assumed an empty status for a store on timeline 0, which lacked the creation time.
- **Fix:** It reads every store's status if any has left timeline 0. Its warning names the waiver.
- **Cost:** One call for each such store and round. A spare store that is older than a restore, and gets records before a check lists it, stops the archive until it is waived.
- **Test:** `no_time_is_restorable_beside_an_added_store_that_the_first_check_has_omitted` in `replication/archive/ownership.rs`.
