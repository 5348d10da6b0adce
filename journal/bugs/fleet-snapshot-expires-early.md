# A fleet's snapshot can expire after only three quarters of its timeout without a read

Status: open
Rank: 4
Scripts: history/fleet-snapshot-expires-early

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** other promise (minor): a report loses its snapshot, and repeats all reads.

**Promise:** promise (a) (docs/reads.md): a snapshot ends by time if "none of its stores was read for its timeout".

**Trigger (plain use):** read one store less than a quarter of the timeout after the creation or the last renewal, pause for less than the timeout, and read another. With the default, a read at minute 2 and a pause of 8.5 minutes suffice.

**Expected:** the second read succeeds.
**Got:** `SNAPSHOT_EXPIRED`, "it was not used for 20s", 17.0 s after a read.

**Runs:** 3 of 3; control (the second read is of the same store) 0 of 2. Run with Python; Rust and Java have the same code.

**Cause:** a read renews the other stores only if a quarter of the timeout has passed since the last renewal, but the stores get the unchanged timeout (clients/python/src/xalog/_snapshot.py:36, crates/xalog-client/src/snapshot.rs:138, FleetSnapshot.java:39).

**Suggested fix:** send the stores 5/4 of the timeout if there are several.

**Test:** [`reproductions/history/fleet-snapshot-expires-early`](../../reproductions/history/fleet-snapshot-expires-early/run), which is expected to fail.

The promises:

- (a) A snapshot ends after its idle timeout (default 10 minutes), 24 hours, a restart, a failover, a damaged index table, retained files above half of the log and 2 GiB, or a nearly full volume, and then answers `SNAPSHOT_EXPIRED`, never newer rows.
