# The check of a fleet restore passes a store that was restored from the same cut earlier and has served since

Status: fixed
Scripts: operator2/cut-check-passes-second-restore

- **Found by:** a model tester.
- **Symptom:** A second restore from one cut did not run on one machine. `status --endpoints` exited with 0, although a transaction was split.
- **Cause:** Nothing distinguished two restores, and the machines restore independently, so they can share no ID.
- **Fix:** A restored store saves the time before its first vote, and the check fails if another store of the cut was restored later. One-phase commits split nothing, and do not count. Cost: one manifest write after a fleet restore, and a flag test for each request. The comparison uses the machines' clocks, unless [a check has passed before that vote](fast-clock-at-restore-blocks-backups.md); `accept-data-loss` ends a false alarm.
- **After a failover:** The time is a manifest property, which reaches the other copies only with the next checkpoint, so a failover within about a second lost it. A new log record seemed necessary, but the vote is one: a copy without the property has no checkpoint from after it, so its recovery reads the vote, and saves the time of the last one.
- **Lost option:** a flag of `status` that demands no commit since the restore. Operators could forget it, and it needs the same evidence.
- **Later:** [Timelines](../timelines.md) replaced this fix.
- **Test:** `end_to_end/fleet/timelines.rs`, `one_store_may_be_restored_again_only_until_another_has_voted`.
