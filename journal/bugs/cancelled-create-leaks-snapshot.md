# Each cancelled `Snapshot::create` leaks a snapshot, so a node's pause of 3 s blocks every application's snapshots and exports for 10 minutes

Status: open
Rank: 3
Scripts: clients/cancelled-create-leaks-snapshot

**Found by:** a model tester, on real processes. No fix has been tried.

**Severity:** outage of snapshots and exports on that store.

**Promise:** promise (a) and docs/reads.md: the limit of 64 is for snapshots in use, and the Rust client releases one "when the last of its handles is dropped".

**Trigger:** an ordinary fault. A Rust application calls `Snapshot::create` under `tokio::time::timeout`, or in a handler that is dropped when its caller leaves. The node stalls briefly, and 64 calls are cancelled.

**Expected:** the node has no snapshot afterwards. **Got:** it has 64 that nobody can read or release, until their timeout, here the default of 10 minutes. `xalog export` retries for a minute and exits with 5, even after the application has exited.

**Runs:** 3 of 3; control (the same pause, no cancellation) 0 of 3.

**Cause:** `crates/xalog-client/src/snapshot.rs:36`. `ReleaseGuard` learns an ID only after `join_all`, but the requests are sent even if their futures are dropped. A snapshot of one store is complete at once, so it gets the whole timeout. A request that times out leaks in the same way, in Python too (by reading).

**Suggested fix:** await the responses in a task that releases what nobody has taken. On the node, use `STEP_TIMEOUT` until the first read, or end unread snapshots with their stream.

**Test:** [`reproductions/clients/cancelled-create-leaks-snapshot`](../../reproductions/clients/cancelled-create-leaks-snapshot/run), which is expected to fail.

The promises:

- (a) A store answers `OVERLOADED` to a new snapshot while it has 64 or they take 256 MiB, and `ReleaseSnapshot` is idempotent.
