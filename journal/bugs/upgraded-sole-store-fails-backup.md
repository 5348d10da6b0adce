# The new `backup` exits with 8 for a healthy fleet with a store that 0.3.0 restored alone

Status: fixed
Scripts: ages/upgraded-sole-store-fails-backup

- **Found by:** a model tester, on real processes. It was a regression of an unreleased fix.
- **Symptom:** Release 0.3.0 had restored a cut of one store, which then committed only in one phase. The new `backup` exited with 8 for that store and a later one.
- **Cause:** A node of 0.3.0 logs no first vote for a one-phase commit, so the store seemed unused.
- **Fix:** The rule applies only if the store reports the time of its restore, which needs this release's `restore` and node.
- **Test:** `the_only_store_of_a_cut_that_the_previous_release_has_restored_accepts_another_store` in `end_to_end/fleet/timelines.rs`.
