# A forked Python child that leaves a `with snapshot:` block releases its parent's snapshot

Status: open
Rank: 4
Scripts: connectors/forked-child-releases-snapshot

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** another broken promise. The parent gets an error, and no wrong row.

**Promise:** docs/reads.md: a snapshot lasts until its release or its timeout. promise (a) states the same rule for transactions: a child cannot use or end its parent's.

**Trigger:** plain use. A report forks inside `with client.create_snapshot()`, and the child ends with `sys.exit` or an exception.

**Expected:** the parent continues to read.

**Got:** its next read raises `SnapshotExpiredError`.

**Runs:** 3 of 3; 0 of 2 if the child calls `os._exit`.

**Cause:** `FleetSnapshot.close` (`_snapshot.py`) sends `ReleaseSnapshot` from any process. `_Session` has `_is_inherited`, and the snapshot has no such check.

**Suggested fix:** record the process ID in `FleetSnapshot.__init__`, and release nothing from another process.

**Test:** [`reproductions/connectors/forked-child-releases-snapshot`](../../reproductions/connectors/forked-child-releases-snapshot/run), which is expected to fail.

The promises:

- (a) Nodes roll back unprepared branches within 3 s of the client's death, disconnection or `os.fork`, and a child cannot use or end its parent's transactions.
