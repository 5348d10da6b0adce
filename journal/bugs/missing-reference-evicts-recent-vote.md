# After the upgrade of a group from 0.3.0, a full history can evict the vote of a recent commit

Status: open, in part
Rank: 4
Scripts: history/missing-reference-evicts-recent-vote

- **Found by:** a model tester, on real processes, while it checked [the fix that caused it](old-segments-displace-history.md).
- **Symptom:** A position with 8 MiB of lag expired under a history of 32 MiB, at the commit of a stalled branch.
- **Cause:** A head segment without a reference ranked by its own number. 0.3.0 records no references, and a rebuild did not recover those that a crash had lost.
- **Fixed for a rebuild and for a single node:** A rebuild records a reference as it pairs a vote with its decision. Segments from before `finalize-upgrade` all rank as the first one after it, so they expire in the order of their removal, as in 0.3.0. The manifest has that number as `references-from`.
- **Fixed for a follower that lags:** It removed many segments at once in the order of their numbers, so the vote's expired first; the names of its history's files showed that. The manifest now keeps the removal times of the history's segments of format 4, and a follower removes them in that order. Cost: one property for each such file.
- **What remains:** The leader too can remove more than `--history-size` in one checkpoint, in the order of the numbers, and a leader of 0.3.0 publishes no order. The script failed on all three members in one of ten runs, for the first reason. Before, it failed on the two followers in four of ten.
- **Why no order suffices:** Two stores can have the same manifests and file names, and the vote in different segments. So a complete fix must read the segments.
- **Left to try:** Finding the references of format 4 by a scan of the head segments.
- **Option that lost:** The number at the first start of the new binary. The store may go back to 0.3.0 afterwards, or have a leader that runs it.
- **Cost:** A rebuild reads each rolled-back vote again whose decision is in another head segment. [Those earlier segments keep the bug of 0.3.0](old-segments-displace-history-before-upgrade.md).
- **Tests:** `a_rebuild_keeps_the_old_segment_of_a_vote_for_as_long_as_its_commit` in `crates/xalog-simulation/tests/simulation/change_feed.rs`, and `a_segment_whose_vote_the_previous_release_may_have_committed_outlasts_earlier_removals` in `crates/xalog-log/src/history/late_references.rs`. `a_follower_that_removes_many_segments_of_format_4_at_once_keeps_those_that_the_leader_keeps` covers the follower.
- **Expected failure:** `reproductions/history/missing-reference-evicts-recent-vote` in commit 4f113357, which needs 0.3.0 and depends on timing.
- **Also open, by reading and without a test:** Under access rules, a position may also list an unmarked vote whose sibling of another owner has committed. If that vote is old and is rolled back, a full history can expire the position early.
