# Cleaning old segments evicts the history of later ones, so a feed expires within `--history-size` of the present

Status: open
Rank: 4

**Found by:** a model tester, on real processes, as a variant of [snapshot-release-evicts-history](snapshot-release-evicts-history.md).

**Severity:** other promise. The error is explicit, and the consumer must load a new snapshot.

**Promise:** docs/change-feed.md: a `--history-size` of the log's rate times the consumer's outage suffices.

**Trigger (plain use):** the cleaner removes recent head segments, and then more than `--history-size` of older ones, as after a purge of rows.

**Cause:** files expire in the order of their removal, and that is not the order of the log.

**Considered, and not built:** expiry by segment number. An old head segment can have the only copy of a prepare record whose commit is recent. It would expire first, so a consumer with almost no lag would fail at that commit. Only the order of removal keeps such a record long enough.

**Suggested fix:** let the cleaner record, for each head segment that it removes, the latest decision of its prepare records. Keep that in the file's name, and expire by the greater of it and the segment's last record.

**Test:** `cleaning_old_segments_keeps_the_history_of_later_ones` in `crates/xalog-simulation/tests/simulation/change_feed.rs`, which is expected to fail.
