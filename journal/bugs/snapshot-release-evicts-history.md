# Releasing a snapshot evicts the history after its position, so the feed that continues it gets `HISTORY_EXPIRED`

Status: fixed
Scripts: history/snapshot-release-evicts-history

- **Found by:** a model tester, on real processes.
- **Symptom:** 24 MiB of log followed the position and the history had 96 MiB, yet the feed got `HISTORY_EXPIRED` right after the snapshot's release.
- **Cause:** A pinned segment entered the history at the release, as its newest file. So segments from before the snapshot displaced those after it.
- **Fix:** A segment gets its removal time when it leaves the manifest, and takes that position in the history whenever its pins end. A pin thus no longer affects the order.
- **Options that lost:** Expiry by segment number; see [old-segments-displace-history](old-segments-displace-history.md), which needs no snapshot.
- **Cost:** The time for which a segment was pinned counts towards `--history-retention`.
- **Test:** `the_release_of_a_snapshot_keeps_the_history_after_its_position` in `crates/xalog-simulation/tests/simulation/change_feed.rs`.
