# Five seconds of slightly slow syncs on the leader fail a running export or backup, and the export loses all its rows

Status: fixed
Scripts: known/slow-sync-fails-export

- **Found by:** a model tester, on real processes.
- **Symptom:** The leader's syncs took 20 ms longer for 5 s, so it handed over. The export exited with 5, and its next run discarded the rows. A backup failed too, but resumed.
- **Cause:** The rule for a slow leader ignored snapshots and backups, and both end with the leadership.
- **Fix:** While an export or a backup reads, only a delay of 50 ms or more moves the leadership, as during a catch-up. An export counts for 15 s after the last read of its snapshot, which `is_evictable` identifies, and a backup for 5 s.
- **Options that lost:** Counting every snapshot would keep a slow leader for as long as any application has one, or for the hour after a failed export. A former leader that keeps serving its snapshots would have to keep its engine open beside the follower's log.
- **Cost:** A leader with a delay below 50 ms stays until the export or backup ends. The export command of 0.3.0 is not recognized.
- **Test:** `a_slightly_slow_leader_hands_over_only_after_its_export_or_backup` in `crates/xalog-replication/src/control/tests/degradation.rs`, and `only_an_evictable_snapshot_in_use_counts_as_a_running_export` in `crates/xalog-engine/tests/engine/snapshots.rs`.
