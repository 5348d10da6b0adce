# A fast clock during a correct fleet restore stops later fleet backups

Status: open, in part
Scripts: coordinator8/fast-clock-at-restore-blocks-backups

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** One machine's clock is 2 minutes ahead while `restore` runs, and the managers start within those 2 minutes. `status --endpoints` and `backup --endpoints` then exit with 8, until `accept-data-loss` has run on the stores that they name. Nothing is lost.
- **Cause:** The check compares one store's first vote with another's restore by their machines' clocks, so this looks like [a second restore that left out a store](cut-check-passes-second-restore.md).
- **Fix:** A check that passes before the first vote, which the manual requires, tells each store about the others' restores with the new call `RecordRestores`. The store records them only if it has still not voted, which orders the two events without a clock. Later checks compare the restore times only for equality. A slow clock therefore no longer hides a second restore either.
- **Cost:** After a fleet restore, `status` writes one manifest property on each store, and needs the operator role for that; without it, it warns. Repeating one store's restore without repeating the check now fails the next check.
- **Still open:** The clocks still decide if no check has passed before the vote, or if a member that was down during the check is elected before it has the property. After a repeated restore, such a failover [fails the check](failover-keeps-outdated-restore-record.md). They also order `accept-data-loss` and another store's restore; repeating that command ends such a false alarm.
- **Options that lost:** A warning in place of the refusal [let a split fleet replace a good backup](backup-replaces-cut-with-mixed-fleet.md). Comparing ages fails once the clock is corrected. Advancing each store's vote time past the others' restores would hide a second restore for as long as the clock was ahead.
- **Test:** `crates/xalog/tests/end_to_end/fleet/cut.rs`, `a_fleet_is_backed_up_after_a_restore_with_one_fast_clock` and `status_fails_if_a_second_restore_with_a_slow_clock_leaves_out_a_store_that_has_voted`. `a_fleet_that_votes_before_its_check_is_backed_up_after_a_restore_with_one_fast_clock` is the expected failure.
