# A restart during a snapshot evicts the recent history, so a consumer gets `HISTORY_EXPIRED`

Status: fixed
Scripts: fragments/restart-evicts-history

- **Found by:** a model tester, on real processes, as a gap in the fix of [snapshot-release-evicts-history](snapshot-release-evicts-history.md). 0.3.0 has it too.
- **Symptom:** A position with 12 MiB of lag expired under a history of 48 MiB, when the node restarted while a snapshot pinned more than that.
- **Cause:** A pinned segment's removal time was only in memory, so a start made it the history's newest file.
- **Fix:** The manifest that unlists a segment has its removal time as a property, until the history's file name has it. The file's modification time would have needed a write and a sync of its own.
- **Cost:** About 60 bytes of manifest for each pinned segment. Segments that 0.3.0 left pinned still enter as the newest.
- **Test:** `a_restart_during_a_snapshot_keeps_the_history_after_its_position` in `crates/xalog-simulation/tests/simulation/change_feed.rs`.
