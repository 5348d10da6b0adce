# A fast clock during a correct fleet restore stops later fleet backups

Status: open
Scripts: coordinator8/fast-clock-at-restore-blocks-backups

- **Found by:** a model tester, on real processes, while testing the fixes.
- **Symptom:** One machine's clock is 2 minutes ahead while `restore` runs, and the managers start within those 2 minutes. `status --endpoints` and `backup --endpoints` then exit with 8, until `accept-data-loss` has run on the stores that they name. Nothing is lost.
- **Cause:** The check compares one store's first vote with another's restore by their machines' clocks, so this looks like [a second restore that left out a store](cut-check-passes-second-restore.md).
- **Fix:** None. A warning in place of the refusal [let a split fleet replace a good backup](backup-replaces-cut-with-mixed-fleet.md), and was undone. Left to try: let a passed check record in each store which restores belong together.
- **Test:** `crates/xalog/tests/end_to_end/fleet/cut.rs`, `a_fleet_is_backed_up_after_a_restore_with_one_fast_clock`, expected to fail. It advances the recorded time of one restore.
