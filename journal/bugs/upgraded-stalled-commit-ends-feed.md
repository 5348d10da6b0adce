# After the upgrade to 0.3.0, the commit of a stalled branch ends a current feed with `HISTORY_EXPIRED`

Status: open
Rank: 4
Scripts: history/upgraded-stalled-commit-ends-feed

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise: every consumer of the store must load a new snapshot, once for each such commit.

**Promise:** promise (a) (docs/change-feed.md: a branch in doubt "appears at its own [commit], however much later"), promise (b) (docs/upgrade.md: branches in doubt carry over).

**Trigger (ordinary fault, once):** the earlier release's cleaner has moved a branch in doubt, the store is upgraded, a consumer subscribes, and the branch commits. journal/change-feed.md mentions this; the manual, the changelog and the known issues do not.

**Expected:** the commit, whose prepare record is in a listed segment.
**Got:** `HISTORY_EXPIRED: record 1 is not in this member's history any more`, for a consumer without any lag. A longer retention, which the manual advises, does not help.

**Runs:** 3 of 3; control (0.3.0's cleaner moves the branch) 0 of 2.

**Cause:** `RecordFinder::visit_record` searches only the sealed segments with the manifest property `records-in-` (crates/xalog-log/src/history/record_finder.rs:58), which format 3 did not write. `is_history_segment` does not keep such a segment either.

**Suggested fix:** at the first start, set the property for each sealed segment that holds a branch in doubt.

**Test:** [`reproductions/history/upgraded-stalled-commit-ends-feed`](../../reproductions/history/upgraded-stalled-commit-ends-feed/run), which is expected to fail.

The promises:

- (a) Rolled-back and undecided writes never appear, a branch in doubt delays no other commit and appears at its own, and an operator's commit appears like any other.
- (b) Format 4 opens stores of formats 1 to 3 unchanged, with their in-doubt branches, backups and decision logs, without a downgrade, and a node refuses a newer format.
