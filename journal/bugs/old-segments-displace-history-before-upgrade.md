# For a feed position from before `finalize-upgrade`, the cleaning of old segments can still evict later history

Status: open
Rank: 4
Scripts: none

- **Found by:** a model, while it fixed [missing-reference-evicts-recent-vote](missing-reference-evicts-recent-vote.md). It is the remainder of [old-segments-displace-history](old-segments-displace-history.md), which 0.3.0 has too.
- **Symptom:** After a purge of more than `--history-size` of old rows, such a position gets `HISTORY_EXPIRED` despite little lag. Later positions, and stores that this release has created, are not affected.
- **Cause:** 0.3.0 does not record which old segments have the votes of recent commits, so the segments of format 4 expire in the order of their removal.
- **Tried:** Ranking them by their numbers, which evicted those votes first.
- **Left to try:** Finding the references at `finalize-upgrade`, by a scan of the head segments and the history.
- **Workaround:** Finalize the upgrade before a large purge, and let consumers pass that point.
- **Test:** `a_segment_of_the_previous_format_without_a_late_vote_is_evicted_before_later_ones` in `crates/xalog-log/src/history/late_references.rs`, which is expected to fail.
