# The check of a fleet restore passes a store that was restored from the same cut earlier and has served since

Status: fixed
Scripts: operator2/cut-check-passes-second-restore

- **Found by:** a model tester.
- **Symptom:** A second restore from one cut did not run on one machine. `status --endpoints` exited with 0, although a transaction was split.
- **Cause:** Nothing distinguished two restores, and the machines restore independently, so they can share no ID.
- **Fix:** A restored store saves the time before its first vote, and the check fails if another store of the cut was restored later. One-phase commits split nothing, and do not count. Cost: one manifest write after a fleet restore, and a flag test for each request. The comparison uses the machines' clocks, unless [a check has passed before that vote](fast-clock-at-restore-blocks-backups.md); `accept-data-loss` ends a false alarm.
- **After a failover:** The time is a manifest property, which reaches the other copies only with the next checkpoint, so a failover within about a second lost it. A new log record seemed necessary, but the vote is one: a copy without the property has no checkpoint from after it, so its recovery reads the vote, and saves the time of the last one.
- **Lost option:** a flag of `status` that demands no commit since the restore. Operators could forget it, and it needs the same evidence.
- **Test:** `end_to_end/fleet/cut.rs`, `status_fails_if_a_second_restore_from_one_cut_leaves_out_a_store_that_has_voted` and `every_member_of_a_restored_group_reports_the_first_vote`; `crates/xalog-engine/tests/engine/first_vote.rs`; `successor_has_the_time_of_the_first_vote_after_a_fleet_restore` in `crates/xalog-simulation/src/group/directed_tests.rs`.
