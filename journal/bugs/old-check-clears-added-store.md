# One fleet check of 0.3.0 makes the new check accept an added store

Status: fixed
Scripts: dates/old-check-clears-added-store

- **Found by:** a model tester, on real processes.
- **Symptom:** The new check refused an [omitted store](omitted-added-store-passes-fleet-check.md) that had once accepted a loss. After one `xalog status --endpoints` of 0.3.0, it accepted that store.
- **Cause:** Any logged timeline of a store counts as its acceptance, and 0.3.0 logs one without comparing times.
- **Fix:** A store with a dated cut logs no first, unwaived entry for a store outside that cut if `expected_status` lacks the times, as that of 0.3.0 does. A flag in the entry lost, because it changes the format. A node that itself runs 0.3.0 [still logs it](undated-restore-accepts-omitted-store.md).
- **Cost:** Until a new check has run, such a store's missing branch is no evidence of a rollback.
- **Test:** `a_check_of_the_previous_release_does_not_clear_a_store_that_the_first_check_omits` in `end_to_end/fleet/timelines.rs`.
