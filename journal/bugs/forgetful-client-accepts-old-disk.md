# A client that remembers nothing accepts a single voter's old disk

Status: open
Rank: 2
Scripts: none

- **Found by:** a model that read the manual and the journal of 0.3.0.
- **Symptom:** A single voter returns on an old copy of its disk, and serves old rows to a client that has seen nothing later. A restarted Python client remembers nothing, and [a JVM's log](k3-restarted-jvm-uses-old-disk.md) lacks its last 100 ms. Without a pinned store ID, a new client also accepts an empty store.
- **Proof for a client without memory:** In run A, the node stops with disk D and restarts. In run B, it commits a write after D, and a block-level copy of D is then restored. The node and a new client have the same state in both. A must serve, and B must refuse. Only state outside that disk tells them apart, which is what a group's other members are. An empty store likewise equals a new one.
- **Not covered by the proof:** A client with a file could sync each response's point before it returns. That adds a local sync to every commit, and still fails for a client on another machine. It was not built.
- **Test:** `test_new_client_is_not_served_by_an_old_disk` is expected to fail.
