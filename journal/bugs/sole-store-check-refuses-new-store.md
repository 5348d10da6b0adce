# After a fleet check has passed, the only store of a cut makes the same fleet's backup exit with 8

Status: fixed
Scripts: ages/sole-store-check-refuses-new-store

- **Found by:** a model tester, on real processes. It was a regression of an unreleased fix.
- **Symptom:** The only store of a cut passed a check with an empty store. Once that had a row, the fleet's backup exited with 8.
- **Cause:** The check left no record, and only the restored store's first vote ended the refusal.
- **Fix:** A restored store logs every store that a check accepts, and accepts it from then on.
- **Test:** `a_store_needs_no_waiver_if_a_check_has_accepted_it_or_it_was_created_after_the_restore` in `end_to_end/fleet/timelines.rs`.
