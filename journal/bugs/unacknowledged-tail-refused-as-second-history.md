# A former leader with only unacknowledged batches is refused as a second history, and never rejoins

Status: open
Rank: 4
Scripts: groups/unacknowledged-tail-refused-as-second-history

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise. The group runs without that voter until an operator empties it, and the error suggests lost commits.

**Promise:** promise (a) (docs/replication.md: the leader fills a returning member). docs/runbook.md attributes "Two histories" only to forced commands and copied or reverted directories.

**Trigger:** rare. The leader's large packets to both followers are dropped, so it has 32 unconfirmed batches. After a short cut it is elected again. Six `xalog backup` attempts time out on it. Then it is killed, a follower takes over, and it restarts on an intact network.

**Expected:** its tail is discarded, and it counts again. **Got:** "it has records that may have been acknowledged ...", in every attempt. None was acknowledged.

**Runs:** 5 of 5; control (no backup attempts) 0 of 3.

**Cause:** `find_last_settled_header` (`xalog-replication/src/replica/damage.rs:166`) takes everything before the last 32 batches as confirmed. That limit starts again in each incarnation. A leader that has no quorum yet still writes a batch for each backup (`confirm_tip`, `open_store.rs:173`).

**Suggested fix:** write no record before a write quorum has the epoch's first batch, or count the 32 batches within one incarnation.

**Test:** [`reproductions/groups/unacknowledged-tail-refused-as-second-history`](../../reproductions/groups/unacknowledged-tail-refused-as-second-history/run), which is expected to fail.

The promises:

- (a) A member started on an old, damaged or empty disk is filled by the leader, and counts only once it has caught up and is admitted.
