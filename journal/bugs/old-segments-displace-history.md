# Cleaning old segments evicts the history of later ones, so a feed expires within `--history-size` of the present

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes, as a variant of [snapshot-release-evicts-history](snapshot-release-evicts-history.md).
- **Symptom:** After a purge of rows, the cleaner removed more than `--history-size` of old segments, and a consumer with little lag got `HISTORY_EXPIRED`.
- **Cause:** Files expired in the order of their removal, which is not that of the log.
- **Fix:** The limits on size take the file whose last reader is earliest in the log. That is the segment itself, unless it has the vote of a decision that is at least two head segments later. The decision and its replay record such a reference. The manifest has it before the next checkpoint, which also gives it to followers.
- **Options that lost:** Expiry by segment number alone drops the only copy of an old vote whose commit is recent. The cleaner does not know where a vote was decided, and a new form of file name would be unknown to 0.3.0.
- **Cost:** A manifest write at a checkpoint that follows such a decision. 0.3.0 recorded no references, so [its segments keep the order of removal](old-segments-displace-history-before-upgrade.md).
- **Tests:** `cleaning_old_segments_keeps_the_history_of_later_ones`, which was expected to fail, and `the_old_segment_of_a_vote_stays_for_as_long_as_its_commit`, in `crates/xalog-simulation/tests/simulation/change_feed.rs`.
