# Each cancelled `Snapshot::create` leaks a snapshot, so a node's pause of 3 s blocks every application's snapshots and exports for 10 minutes

Status: fixed
Scripts: clients/cancelled-create-leaks-snapshot

- **Found by:** a model tester, on real processes.
- **Symptom:** After 64 cancelled calls, every new snapshot of the store got `OVERLOADED` for 10 minutes.
- **Cause:** Only the response names the snapshot, and the request is sent even if its future is dropped.
- **Fix:** The Rust client runs each attempt in a task, which releases a snapshot that nobody takes. A response can also be lost or time out, in any client. So at its limit, a store ends a single store's snapshot that has never been read and is 60 s old. A fleet's abandoned creation already ended after 30 s.
- **Options that lost:** A short timeout until the first read would end a legitimate snapshot on a store with room to spare.
- **Cost:** At the limit, a snapshot that its application leaves unread for its first minute can expire before its timeout.
- **Test:** `cancelled_creations_release_their_snapshots` in `crates/xalog/tests/replication/change_feed.rs`, and `only_an_idle_evictable_or_unread_snapshot_yields_to_a_new_one_at_the_limit` in `crates/xalog-engine/tests/engine/snapshots.rs`.
