# Buffering writes in the Java client

## Problem

A JTA branch takes three round trips: its operations, the prepare and the commit. Each blocks a thread. In a CPU profile of a Narayana JVM with 512 threads (async-profiler, on a busy 32-core VM), 44% of the samples were in futex calls, so a round trip costs mostly a thread wake-up. `Execute` can carry the prepare, so buffering blind writes would save one of the three.

## Why it is not always safe

The first plan was to buffer every blind write. That acquires locks during the prepare phase, while a read-only vote releases locks during the same phase, which breaks two-phase locking:

1. T1 reads x on node A and buffers a write of y on node B. T2 reads y on B and buffers a write of x on A.
2. T1 on A and T2 on B vote read-only and release their shared locks.
3. Both writes get their locks, and both transactions commit. Neither saw the other's write.

The second guess was to flush in `XAResource.end`, which precedes the prepare. Narayana's `XAResourceRecord.topLevelPrepare` ends and prepares one resource at a time, so A votes before B is ended. Sending writes asynchronously has the same race.

## Options

| Option | Round trips for a write-only branch | Serializable |
|---|---|---|
| Send every write at once | 2, and 1 for each call | Always |
| Buffer only writes to keys that the branch has locked exclusively | The same, but `getForUpdate` and `put` take 1 together | Always |
| Buffer everything; a buffering client never votes read-only | 2 | Not if another client in the JVM has the default settings |
| Buffer everything; no branch votes read-only while one of its transaction in this JVM has locks to acquire | 2 | Unless a participant elsewhere releases read locks at its vote |

The default is the second, since a resource cannot know the transaction's other participants. `setDeferredLocking(true)` selects the fourth, now [only where no other participant can vote first](bugs/k91-deferred-write-skew.md). It needs a JVM-wide table of branches by global transaction ID, which `TMJOIN` across two clients needs anyway. A `LocalTransaction` has no other branch, so it always buffers, and a write-only one takes one round trip.

`WriteBufferingTest` runs the schedule above. With the check of the other branches removed, the reader votes `XA_RDONLY` and the test fails.

The Python client meets the same problem in another form: consecutive `with` blocks prepare one branch before the next has started. Its branches therefore vote read-only only on request.

## Other changes to the request path

- All threads share one stream, and gRPC requires serialized sends. With a monitor around the send, `sendRequest` took 18.6% of the JVM's CPU samples, almost half of them in the monitor. With gRPC's `SynchronizationContext`, where a thread leaves its request to the one that is already sending, it took 8.5%. These are single profiles on a busy machine, where preemption inflates lock contention.
- `start` and `end` make no request, and neither does any call for a branch without operations. The price is that `start` detects a duplicate XID only within the JVM.
- Not built: committing all of a transaction's branches when the manager commits the first. It would overlap their syncs, but it decides branches that the manager has not named. Narayana's `asyncCommit` setting is the place for that choice.
