# A few failed exports refuse every application's snapshots for an hour, and no command releases them

Status: open
Rank: 3
Scripts: tools/failed-exports-block-snapshots

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage of snapshots, exports and the start of a feed's copy.

**Promise:** none in letter: promise (a) and promise (b) each hold, and together give the outage. The error advises "release each snapshot",
which no command can do.

**Trigger:** a periodic job exports under a new name each time, and its output volume is full. The store has a write load.

**Expected:** snapshots of exited processes do not refuse new ones, or the operator can release them.

**Got:** after 16 failed exports, every new snapshot gets `OVERLOADED`, also once the volume has space and the `.partial` files
are deleted. A larger memtable needs fewer. By the code, that lasts for an hour, or until a restart or failover.

**Runs:** 3 of 3; 0 of 3 with `--control`. Later, on an overloaded machine, it did not show in three runs, one of them on 0.3.0; the cause of that is unknown.

**Cause:** `crates/xalog/src/commands/transfer/export.rs` creates its snapshot with a timeout of an hour. `explain_failure` keeps it after
a local error, and only a later run with the same path releases it. The store refuses a new snapshot instead of evicting an idle one.

**Suggested fix:** at the limit, expire the snapshot that has been idle longest, beyond a minute or so. Its export then starts again.

**Test:** [`reproductions/tools/failed-exports-block-snapshots`](../../reproductions/tools/failed-exports-block-snapshots/run), which is expected to fail.

The promises:

- (a) A store answers `OVERLOADED` to a new snapshot while it has 64 or they take 256 MiB, and `ReleaseSnapshot` is idempotent.
- (b) Export files keep the suffix `.partial` until all are complete, an interrupted export's snapshot is kept for an hour, and after its expiry the command exits with 5 and the next run says that it starts again.
