# How the simulation checks the engine

## The problem

A reply leaves the engine before it is durable, locks are released before their decision is synced, and the
cleaner drops records because of newer ones. The faults that follow need a crash inside a window of one sync, so
they do not show under `kill -9`, and rarely under real power loss.

## Options for the oracle

| Option | Verdict |
|---|---|
| Search the history for a linearization | Not built. It assumes least, but the search is costly and cannot say that a refusal was unjustified. |
| Require the recovered state to be a prefix of the replies | Not built. A branch timeout is logged with no reply, so its position is unknown, and a prefix is stronger than the promises. |
| Check each reply as it is produced, and track the facts that it reveals | Chosen. |

The chosen model makes one assumption about the engine: a request changes state in the poll that completes it. A
reply that only reports state may be as old as its request. After a crash, `GetBranch` says which unacknowledged
changes survived, the model checks that choice for consistency, and everything else must then match exactly.

The model was wrong twice. A limited scan may hold a lock past its last row, if rows were inserted while it waited.
And a request that continues a branch does not reveal again the decision that freed a lock which the branch
already holds.

## What planted bugs changed

The first 400,000 schedules after the first fix were clean, which said little until bugs were planted. 25 of 26
were caught within 30,000 schedules. The survivor was a cleaner that does not wait for the log's sync. Delays were
at most 20 ms and most clients waited for each sync, so little was ever unsynced at a crash.

Stalling the writer for up to 1.2 s and crashing inside the stall, with clients that pipeline, fixed that. The
seed that catches a bug is a single sample, so these figures only show the trend.

| Planted bug | Catching seed before | After |
|---|---|---|
| The cleaner does not wait for the sync | none in 30,000 schedules | 336 |
| A repeated vote is answered before the sync | 952 | 333 |
| A read reveals an unsynced commit | 454 | 82 |
| A scan reveals an unsynced commit | 598 | 506 |

Recovery can also hide a fault: a bad checkpoint leads to a rebuild, which gives right answers. So a rebuild in
spite of a checkpoint is a violation.

## The full volume

The crash schedules fill the disk for seconds, and found nothing there. A test that leaves it full found that the
reserve could be spent on the wrong thing. Only a checkpoint frees segments and tables, but spare segments, cleaner
output and compaction took the space first. The node then refused deletes for good, with most of its log dead.

| Design | Seeds that got stuck |
|---|---|
| The released reserve is free for all | 11 of 600 |
| A free-space floor for cleaner output, and a higher one for spare segments | 1 of 1,800 |
| The same, and one-block outputs are merged at the minimum segment size | 0 of 1,800, then 1 of the first 1,705 after other changes |
| The same with a floor for spares that is one segment lower | 4 of 3,000 |
| That lower floor, none for cleaner output, and one cleaning pass for each checkpoint | 0 of 3,000 |

The floor for cleaner output was the wrong guess. It protected the checkpoint by blocking the only work that gives
a checkpoint something to free. Alternating the two bounds the space at risk to one output without blocking either.

## A fault in the simulation itself

The first run of 1,000,000 schedules never finished: 8 of its 10 threads were parked. After an injected read error
the simulation closed the engine while an injected stall still held one of its tasks, and that one wait had no
timeout. The stall now ends first, and the close has the same timeout as every other wait.

Later, two runs of one mirrored seed gave different counts on a loaded machine. The test passed 100 of 100 repetitions, but 120 traces of that seed all differed, and
only in `retry_after_us`. Recovery restores locks on a second thread, and outside the runtime Tokio's `Instant::now` reads the real clock. A lock's age also decides when an
escrow waiter is granted. The thread now enters the runtime, and three traces of each of 40 seeds are identical in all four modes. Compare traces first: counts hide most differences.

## The disk model and the coordinated mode

| Event | May happen | Never happens |
|---|---|---|
| Power loss | Any 512-byte sector of a 4 KiB block with unsynced writes is kept, dropped, torn or garbled. Unsynced lengths and directory entries are lost in any order | Damage to another block; half a rename; changes to one name out of order |
| Process crash | A write stops after any byte | Loss of the page cache |
| Failed sync | Its pages stay cached and clean, and no later sync writes them | |
| Full volume | New blocks and files fail with `ENOSPC` | Failure to overwrite an allocated block |

`--coordinated` runs the coordinator's protocol for one-sync transactions, and two resolvers, against three engines. Messages are lost, delayed and duplicated, processes pause and crash, the decision log returns old or empty, and an operator decides branches. Each booking must be atomic, as reported, and resolved within 3 s of the last fault. A short driver replaces the coordinator's streams, table and log file.
