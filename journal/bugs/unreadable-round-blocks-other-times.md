# One unreadable object of a directory archive aborts `verify`, and fails plans for times that do not need it

Status: open
Rank: 4
Scripts: archive/unreadable-round-blocks-other-times

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise. The error names the file, and deleting it helps, but the manual does not say so.

**Promise:** promise (a) and promise (b), docs/archive.md: `verify` "names each damaged or missing object, and lists the times that remain restorable", and damage gives status 8.

**Trigger:** an ordinary fault: a bad sector, so that every read of one round's file fails with `EIO`. That aborts `verify` wherever it is. It fails a plan if the search by time probes that round, and every search probes the middle one, which the script takes.

**Expected:** as for the same file overwritten with zeros: `verify` exits with 8 and lists two ranges, and times before that round or after the next base are restorable.

**Got:** `verify` exits with 1, lists no time, and checks nothing after it. Both plans exit with 1.

**Runs:** 3 of 3; 0 of 3 with zeros instead.

**Cause:** `read_object` (`crates/xalog-archive/src/storage.rs:94`) turns only `NotFound` into damage, and `catch_damage` passes every other error on (`crates/xalog-archive/src/round.rs:159`). By reading, pruning fails likewise, and an archiver whose last round is unreadable never writes another.

**Suggested fix:** treat a repeated `EIO` of a local file as damage, as a node does.

**Test:** [`reproductions/archive/unreadable-round-blocks-other-times`](../../reproductions/archive/unreadable-round-blocks-other-times/run), which is expected to fail.

The promises:

- (a) `verify --archive` reads every object, is safe beside an archiver, names gaps and damage, and exits with 8 for damage, 3 if no time is restorable and 10 for a gap.
- (b) A time outside the retention, in a gap or in an outage exits with 3 and names the nearest restorable times, and a damaged or missing object exits with 8 and names it and the remaining times.
