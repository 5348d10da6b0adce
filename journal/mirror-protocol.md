# The protocol of a node with mirrors

The full rules and their safety argument. [The manual](../docs/replication.md) has what an operator needs, and [Failover](failover.md) what a group changes.

## Protocol

A mirror's directory is a physical copy: the same batches at the same offsets, the cleaner's output, and a checkpoint with its index tables. The node's incarnation is the **epoch**, and is in every batch header. An epoch writes each location once, so two logs with a batch of the same epoch at the same location are identical up to there. Logs are ordered by the epoch of their last batch, then by length, as in Raft. `log/replica` holds a mirror's random ID, its promised epoch, the **membership** (the versioned list of mirrors), and whether it is **admitted**: every member lists it, and it has caught up since it last lost anything. `log/replica.copy` repeats it. Every successor has to fence each member that was ever admitted. Such a member is a **witness** that there is none if it shows its ID, its promise and, intact, the last batch that it is known to have confirmed. [That rule](bugs/old-mirror-is-witness-after-restart.md) has no exception for a damaged or unadmitted copy.

**Startup**

1. Ask the mirrors in the flags and in the latest membership that any copy has, until all have answered or are dropped. A mirror that has promised a later epoch than that membership's adds the members of its own.
2. If the node's own disk is empty, damaged, promoted, restored or visibly old, require every member to be admitted, with a promise no older than the latest log. A member's promise of a later epoch shows that the disk is old, unless the node has stored that epoch as its own. Otherwise require a witness, unless no member was ever admitted, and wait for the drop of each member that has lost its copy. A dropped member that is still listed takes part if it is the only witness.
3. Choose an epoch above every promise. Each mirror durably promises to refuse earlier epochs, unless its promise or its membership has changed meanwhile. Then ask again that all promises still hold.
4. A damaged node appends its intact batches that continue the latest log to that mirror. Adopt the latest log. Other records that it lacks stop the startup, before step 3 too.
5. Write the epoch's first batch, and serve once an admitted mirror has it.

**Writing.** The writer sends a batch to the mirrors, writes and syncs it, and takes the next without waiting for a reply. It stops while 32 batches or 8 MiB are unconfirmed. A batch is durable once it is synced locally and a mirror that counts has confirmed it or a later one.

Each mirror gets its batches on a TCP or TLS connection of their own, to the port that serves the other calls with gRPC. The thread that writes the log also writes to that socket, without blocking. One thread of the mirror reads, syncs and confirms, and accepts only a batch that continues its log. The mirror writes all that arrived during one sync as a group with the next, after it has recorded their extent, so a crash cuts an incomplete group back to whole batches. A mirror that lags is sent batches from a 16 MiB queue, and beyond that from the disk. One that lags by more than four segments when it connects, or has diverged, gets a snapshot. After 0.5 s without a confirmation the node asks the mirror for its status. If that gets no answer within 6 s, or the connection acknowledges nothing for as long, the mirror is `unreachable` and the node connects again.

**Reading.** A reply that has no record of its own waits until a mirror that counts has answered an append that was sent after its request arrived. If there is no batch to send, the node sends an empty append, which neither side writes or syncs. This covers reads, `Recover`, repeated decisions and refusals that report state. It uses no lease and no clock. Of the retryable refusals, only `LOCK_CONFLICT` waits. `/health` never waits. `GetStoreInfo` without a session, the coordinator's liveness probe, waits only while no mirror is `counting`.

**Snapshots.** The sender pins a checkpoint and the manifest, and lists their files with versions that identify their content. The receiver stages the files that it lacks, verifies the segments, and installs them in one step that survives a crash, so it has its old copy until it has the new one. A mirror's process installs nothing before its first promise. The node sends one about every second, which is how a mirror follows the cleaner, in chunks that start at 128 KiB so that batches do not queue behind them. [Backups](../docs/backup.md) use the same code.

**Space.** Give a mirror a volume of the node's size. Only a snapshot frees its space, and a snapshot first needs room for the files that the mirror lacks. [The node keeps that room](mirror-space.md#a-smaller-or-a-filled-volume) on the mirror that has the most.

| Condition | Result |
|---|---|
| The cleaner's output since the last snapshot exceeds an eighth of a mirror's free space | The cleaner waits for the next snapshot, so the link limits its speed. It leaves a failed mirror behind only while another keeps up. |
| The batches since the last snapshot exceed the free space | An only mirror refuses further ones, and the node sends a snapshot at full speed. Requests wait meanwhile. |
| A snapshot fits only without the old index tables | The receiver deletes those first. A promotion before the snapshot is installed rebuilds the index. |
| A snapshot fits only without the old segments, and the mirror lacks confirmed records or another one confirms that it has them all | The mirror stops counting, creates `log/incomplete` and deletes them. It cannot be promoted until it has caught up, also after a crash. A node with an old disk does the same. |
| A snapshot does not fit otherwise | `xalog mirrors` names the bytes needed. The only complete mirror is never discarded. |

**Membership.** A new mirror is listed once it has caught up, and counts once every member has stored that list. A dropped one stays listed until another member has everything up to the drop. A mirror that comes back with another ID, an earlier promise or less than it had confirmed loses its admission, and the node asks the other members for their promises before it fills it again. Unless it is a witness itself, one of them must be. The membership names the last eight mirrors that left it, and every later node keeps trying to tell them, so that they no longer pass for complete copies. Dropping every mirror of a stopped node tells none, and so detaches a copy of its directory.

## Why it is safe

Assume that after one copy has lost data, no other does until all mirrors count again.

- **No acknowledged record is lost.** It is on the node and on a member. Startup reads the node's disk and every member, so at least one of the two still has it. A log that ranks higher either is a longer one of the same epoch, or belongs to a later epoch, whose startup had adopted the record by the same argument. A former member's records are on a current one before it leaves the list, and a startup that reaches any member learns of every mirror that has counted.
- **Unconfirmed batches are harmless.** A confirmation names a tip and releases nothing after it, and a mirror's log has no gaps, so what is acknowledged is a prefix of both logs. A batch header proves only the local sync of the batches before it. After a crash the node's log may be up to 32 batches longer than any mirror's, and a mirror's one batch longer than the node's. A startup adopts such a tail whole, and reveals it only after a mirror has confirmed the new epoch's first batch, which follows it. If another directory has started without it, the node's disk is refused.
- **No stale read.** A confirmed append that was sent after the request arrived shows that no successor was serving when the request arrived.
- **Two nodes never both acknowledge.** The old node needs a member's confirmation, and the new one serves only after all members have promised at one time. What a member confirmed before its promise is in the log that it reported with it. If a member forgets its promise, the node uses it only after a witness has answered.

These cases are outside the argument. Each takes two faults or mistakes, or an accepted risk:

| Case | Result |
|---|---|
| The node's disk is lost, and a mirror is empty or damaged | The node waits. Dropping that mirror accepts the loss of whatever only it had confirmed. |
| The node's disk and the only mirror that had a record are both rolled back, and no mirror is newer than the node's old disk | The protocol cannot tell. A client that remembers a later point marks the store stale. |
| The node's disk is damaged, and the only mirror that had a record is rolled back | The node refuses to start if its disk shows a later confirmed batch: one that 32 batches or the marker of an idle log follow. It keeps a shorter tail that is intact. A damaged last batch looks like a torn one. |
| A replaced node runs, and reaches a mirror that its successor dropped and cannot reach, or a witness that was [rolled back to its last confirmation](bugs/k8-mirror-rolled-back-to-replacement.md) | Both acknowledge, and neither overwrites the other. |
| A mirror was dropped while it was unreachable, is not emptied, and is promoted or used by an old or empty disk before the node reaches it | They serve their old state, until a client marks the store stale. |
