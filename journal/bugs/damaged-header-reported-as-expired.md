# One damaged byte in a segment's first header makes a feed report the whole segment as expired

Status: open
Rank: 4
Scripts: history/damaged-header-reported-as-expired

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise (minor): intact commits are unreachable, and the error hides the corruption.

**Promise:** promise (a) (docs/guarantees.md: a damaged file gives right answers or an error that names it), promise (b), promise (c).

**Trigger (rare fault):** the first batch header of a listed head segment is damaged on a single node, and a consumer resumes at a later, intact batch of that segment.

**Expected:** the commits, or `DATA_CORRUPTED` with the file's name, as a feed from an earlier segment gets.
**Got:** `HISTORY_EXPIRED: record 15 is not in this member's history any more`, for which the manual advises a longer retention.

**Runs:** 3 of 3; control (no damage) 0 of 2.

**Cause:** `find_batch` (crates/xalog-log/src/history/reader.rs) drops every segment without a readable header at offset 0 from its search, also one that the manifest lists.

**Suggested fix:** for a listed segment, use its next readable header, as the second binary search does.

**Test:** [`reproductions/history/damaged-header-reported-as-expired`](../../reproductions/history/damaged-header-reported-as-expired/run), which is expected to fail.

The promises:

- (a) A damaged or missing file gives right answers or an error that names it, never a shorter history, except on a single node after a crash followed by damage to the last batches (up to 500 ms) and their copies.
- (b) A position that no member retains gets `HISTORY_EXPIRED`, and one of another store or timeline, of lost records, or after an operator's rollback of a shown branch gets `HISTORY_DIVERGED`; both are exit status 4, `HistoryUnavailableException` or `HistoryUnavailableError`.
- (c) A feed gets `DATA_CORRUPTED` only if no member has an intact batch, `LOCK_CONFLICT` if a one-sync branch on an unreadable counter stays undecided for 5 s, and keeps its position after `UNAVAILABLE` or `OVERLOADED`.
