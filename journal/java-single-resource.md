# One XAResource for all stores

## Problem

Under Narayana a booking waited for five serial syncs, and its decision existed only in one JVM's file. In trials, two JVMs that were killed for good left 27 transactions for an operator, and scaling from eight JVMs to two with SIGTERM left 21. On JDK 21, a wait for a lock inside `synchronized` blocked every carrier thread.

## Options

Unsafe prototypes ranked the options: four JVMs of 8 threads and four nodes on 8 shared cores, with each sync replaced by a sleep of 0.37 ms.

| Variant | Thousand bookings/s | CPU per booking, µs |
|---|---|---|
| One resource for each store | 4.3, 4.4, 3.6 | 1,644 |
| No sync before the first prepare | 4.6, 4.7, 4.0 | 1,562 |
| Later commits not awaited | 5.2, 5.1, 4.2 | 1,402 |
| No local log; the first commit decides | 7.0, 6.5, 5.7 | 1,115 |
| No local log; the votes decide | 7.7, 9.0, 6.8 | 912 |
| One resource and one wake-up, without the client's bookkeeping | 11.3, 10.6, 10.4 | 668 |

The last also keeps XA's contract. A manager that calls `prepare` may still roll back, because a later resource votes no, so such a vote must never count as a commit. `commit(xid, onePhase = true)` delegates the decision. `XalogFleet` runs the [coordinator's protocol](../docs/coordinator.md#one-sync-to-commit) inside that call, and both languages' tests run one decision table, `proto/one-sync-cases.txt`.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Which XID does a branch start under? | An ordered ID of the fleet. An unmarked vote renames it to the manager's. A branch whose first request is that vote starts under the manager's | The manager's XID throughout needs a unique name, has no ranges to release, and would show two-phase branches to resolvers |
| Does each store get its own branch qualifier? | No | A manager that recovers store by store must find the XID that it logged |
| How does a thread avoid the locks of its own undelivered commit? | The decision is queued on each stream before `commit` returns, and a new stream resends the unanswered ones first. A node applies a decision inline and frees the locks before its sync | Remembering each thread's keys and waiting for the acknowledgement costs a second sync whenever a thread reuses a key, and does nothing for one virtual thread for each request. If the order is ever broken, the request only waits for the lock |
| Which IDs may be released? | Only those that a transaction has reported as finished | With a set of the running ones, a thread that pauses between taking its ID and registering it would have a commit released early, which a resolver reads as a rollback |
| When must the owner wait for a durable rollback? | After any failed vote, unless the request was never sent, the node rolled the branch back itself, or it would refuse the rollback too: full, denied, expired or a wrong clock | Without the last exception, a full fleet would turn every booking into an unknown outcome. It relies on the client never sending an `Execute` twice, except after `NOT_LEADER` |
| A transaction without writes loses a vote | It is reported as rolled back, and retried | Read-only votes leave nothing in doubt, so "unknown" would be needless |
| One store | `COMPLETION_COMMIT`, settled like a marked transaction of one voter | A vote and a commit are two requests |
| How does Narayana replay a commit? | The serialized resource has the IDs of the stores on which it has prepared | Without them, Narayana would commit on the first store that lists the XID, and delete its record |
| Atomikos syncs a record even for one phase | The log skips it for any single resource. `commit(xid, false)` after an unknown outcome reports the votes' decision | Nothing is prepared under that XID, so recovery could not use the record |
| Narayana logs an unknown outcome as heuristic | The store skips that record | It would stay for ever |
| One store contradicts a decision, and another does not answer | `XA_HEURMIX` for the application, `XAER_RMFAIL` for recovery | The application would hear of success after `XAER_RMFAIL`, and recovery would stop after `XA_HEURMIX` |
| No directory | A log that refuses every write. The record that precedes a first prepare then fails under both managers | A log in memory would accept a decision and lose it |

A wait for several stores parks the thread once, until all have succeeded or the first has failed. Commits have no timer: the resolver's scans close a silent stream, which resends them.

## Measurements

These runs were short, on a 32-core VM with a load average of 65 to 140 from other work, and with a node that was built without LTO. They rank options and no more. One JVM ran Narayana on JDK 21 against four nodes.

32 threads wrote three rows of 200 bytes on each of three stores, with uniform keys, in three alternating runs of 10 s:

| Resources | Bookings/s | JVM's CPU per booking, µs | Nodes' | JVM's voluntary context switches |
|---|---|---|---|---|
| One for each store | 1,059, 1,007, 942 | 1,471, 1,596, 1,763 | 1,094, 1,101, 1,079 | 10.2 |
| One for the fleet | 3,458, 3,798, 2,929 | 503, 461, 476 | 414, 405, 457 | 2.0 to 2.3 |

That is about 900 µs in all processes, against a target of 500. [The profile](java-client-cpu.md) followed.

32 virtual threads on 4 carriers added to one of 20 keys on each of three stores, without retries, in one run of 10 s:

| Client | Bookings/s | Failed | Slowest, ms |
|---|---|---|---|
| `0d4ad8fc`, waits inside a monitor | 0 | 29 | 11,601 |
| `ReentrantLock`, one resource for each store | 220 | 2 | 721 |
| `ReentrantLock`, the fleet | 514 | 12 | 663 |

`jdk.tracePinnedThreads` reported nothing for the fleet. With two phases it reported the handover to the log's queue, in `DecisionLog.submitUpdate`, which waits for no I/O.

A JVM with 64 threads was killed six times, and left 133 to 190 branches in doubt. One idle JVM had finished them after 2.2 to 3.8 s, including the command that polled for it.

## Wrong guesses

- I took `DUPLICATE_XID` for impossible under a unique ID. A resolver rolls back a store that has not received its request yet, and the paused owner's request then gets that error, which is not retryable. The test of a paused owner found it.
- I renewed the series after `CLOCK_MISMATCH` or `OUTCOME_EXPIRED`, but let that booking fail. A second model's recorded run counted 68 such failures in two minutes with a short retention. They are now retryable if the series has changed.
- The same model found that a session could join another fleet's branch, whose stores no single resolver need reach. That is refused.
