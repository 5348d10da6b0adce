# Releasing a snapshot evicts the history after its position, so the feed that continues it gets `HISTORY_EXPIRED`

Status: open
Rank: 4
Scripts: history/snapshot-release-evicts-history

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise: the documented way to keep a copy fails, and the whole load must be repeated.

**Promise:** promise (a), promise (b) (docs/change-feed.md): a member "drops the oldest", and a `--history-size` of the log's rate times the consumer's outage suffices.

**Trigger (plain use):** while a snapshot or export is read, the cleaner removes more than `--history-size` of older head segments, here after a purge of rows. With the defaults that is 1 GiB, and a snapshot may pin 2 GiB or more.

**Expected:** 24 MiB of log follow the position and the history has 96 MiB, so the feed continues.
**Got:** the later segments are kept until `snapshot.close()`, and gone right after it. The position that `xalog export` prints fails likewise (2 of 2 runs).

**Runs:** 5 of 5; control (the same writes and cleaning, after the release) 0 of 3.

**Cause:** a pinned segment enters the history at the release, with that time as its `removal_time_ms` (crates/xalog-log/src/history.rs:217), and files expire in that order (line 262). So segments from before the snapshot, which its consumer never needs, displace those after it. Without a snapshot, one `xalog clean` of the same store displaced the same 24 MiB (2 of 2 runs).

**Suggested fix:** expire head segments by their number, and a sealed one after the heads that preceded its removal.

**Test:** [`reproductions/history/snapshot-release-evicts-history`](../../reproductions/history/snapshot-release-evicts-history/run), which is expected to fail.

The promises:

- (a) A feed from a snapshot's position has exactly the commits that the snapshot lacks, for each store of a fleet snapshot too.
- (b) History is kept up to `--history-retention` (24 h), `--history-size` (1 GiB; 0 keeps none) and half of the free space, survives restarts and failovers, may be deleted at any time, and is dropped before any write is refused.
