# A fast clock during a correct fleet restore stops later fleet backups

Status: fixed
Scripts: coordinator8/fast-clock-at-restore-blocks-backups

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** One machine's clock is 2 minutes ahead while `restore` runs, and the managers start within those 2 minutes. `status --endpoints` and `backup --endpoints` then exit with 8, until `accept-data-loss` has run on the stores that they name. Nothing is lost.
- **Cause:** The check compares one store's first vote with another's restore by their machines' clocks, so this looks like [a second restore that left out a store](cut-check-passes-second-restore.md).
- **Fix:** [Timelines](../timelines.md). A restored store cannot vote before its check, and the check compares random IDs.
- **First attempt:** An optional check recorded the restore times in a manifest property. The clocks still decided if a vote preceded it, and for `accept-data-loss`.
- **Options that lost:** A warning in place of the refusal [let a split fleet replace a good backup](backup-replaces-cut-with-mixed-fleet.md). Comparing ages fails once the clock is corrected. Advancing each store's vote time past the others' restores would hide a second restore for as long as the clock was ahead.
- **Test:** `crates/xalog/tests/end_to_end/fleet/timelines.rs`, `a_restored_store_refuses_votes_and_commits_until_a_check_of_every_store_has_passed`; `crates/xalog-backup/tests/timelines/fleet_check.rs` skews every clock.
