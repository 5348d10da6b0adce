# The runbook's restore leaves the archiver waiting for a removed store

Status: fixed
Scripts: none

- **Found by:** a model tester, once, on real processes.
- **Symptom:** After a restore that left out a later store, the archiver took no base, although the fleet check had passed.
- **Cause:** It still waited for that store, and step 6 said only to keep it running.
- **Fix:** The step restarts it without that endpoint, and with `--retire-store`.
- **Test:** `a_plan_names_a_store_that_was_added_later_and_its_fleet_check_needs_a_waiver` in `replication/archive/ownership.rs` ends with that step. No code changed, so it passed before.
