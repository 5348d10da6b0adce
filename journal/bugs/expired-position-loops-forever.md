# On a group, a feed from an expired position that lists a stalled branch waits for ever, without an error

Status: open
Rank: 3
Scripts: history/expired-position-loops-forever

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** hang, and in effect a wrong answer: the consumer looks healthy and idle while its copy gets no commit.

**Promise:** promise (a), promise (b) (docs/change-feed.md): "If it cannot continue, it fails", with `HISTORY_EXPIRED`.

**Trigger (ordinary fault):** a fleet snapshot or export shows a branch whose manager stopped between its commits. The consumer then stays away for longer than the history, and subscribes with the group's `+` endpoint.

**Expected:** `HistoryUnavailableError` and exit status 4, as each member's own address gives.
**Got:** `read_commits()` returns empty lists, and `xalog changes` prints nothing and never exits. Both reconnect about 27 times a second, and each attempt makes a member read a whole sealed segment.

**Runs:** 3 of 3; control (the position lists no branch) 0 of 2. Java did the same in one run.

**Cause:** finding the moved prepare record reads over 2 MiB, so `load_branches` returns `Readiness::Loading` (crates/xalog-history/src/snapshot_overlay.rs:85). Each member therefore sends one empty page (batch_stream.rs:181) before its refusal. Any response resets the client's `refusals` and `failure_time` (crates/xalog-client/src/change_feed.rs:97, Python's `_change_feed.py:177`, Java's `readFromAnyMember`), so all members never count as having refused. By the code, `DATA_CORRUPTED` is hidden likewise.

**Suggested fix:** keep the refusals until the position advances, or locate the batch after the position before the first page.

**Test:** [`reproductions/history/expired-position-loops-forever`](../../reproductions/history/expired-position-loops-forever/run), which is expected to fail.

The promises:

- (a) Each committed branch of a store appears once, whole and in commit order, only after it is durable on a majority, and a feed fails rather than skip one.
- (b) A position that no member retains gets `HISTORY_EXPIRED`, and one of another store or timeline, of lost records, or after an operator's rollback of a shown branch gets `HISTORY_DIVERGED`; both are exit status 4, `HistoryUnavailableException` or `HistoryUnavailableError`.
