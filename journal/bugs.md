# Bugs, and what found them

Each is fixed. [simulation.md](simulation.md), [history-checker.md](history-checker.md) and [mirror.md](mirror.md) describe the checks.

## Wrong answers and lost promises

| Bug | Found by |
|---|---|
| `ReleaseOutcomes` released a range that held an in-doubt branch, because the order of XIDs compared their trailing length byte. | The simulation's model, at seed 0 |
| With an old decision log, a `Commit` still in flight from the dead coordinator reached a node after recovery had read the branch as prepared, and split the booking. Streams are now fenced. | Reasoning, then a test |
| A one-phase commit was reported as rolled back when a duplicate of its `Execute` won the race. | `xalog chaos`, first run |
| A promoted mirror ignored its own promise when it chose an epoch, so a returning old disk outranked acknowledged records. | The mirrored simulation, 1 seed in 3,000 |
| A visibly old node disk was trusted although one mirror was empty and the other lagged. | The Spin model |
| If a mirror was emptied between a starting node's two fences, the old node could refill it, and both acknowledged. | The Spin model |

## A wrong detail

`LOCK_CONFLICT` could name an innocent reader in `blocking_xid`, because the blocker was looked up after the timeout, without regard to lock modes.
`xalog chaos` found it in 3 of 47 short runs on an overloaded machine.

## A full volume

| Bug | Found by |
|---|---|
| Spare segments, cleaner output and compaction used up the released reserve, so no checkpoint could run and nothing could be freed. | The simulation, 11 of 600 seeds |
| The first fix for that could block the cleaner itself. Passes now alternate with checkpoints. | A longer run, 1 of 1,700 seeds |
| A head segment that a large record had extended kept its old length in the manifest, so the cleaner saw no dead data in it. | A real 1 GiB volume |
| A 64 MiB prepare that arrived as the volume filled did not fit in the reserve, and blocked the writer and every later decision. | Reasoning, then a test |

The last two fixes enlarge the reserve. A 1 GiB volume of 64 MiB branches went from 62 to 75% usable to 50 to 56%, and that test's minimum was
lowered from 60% to 40% to match.

One failure is unexplained: in the first run of the small-rows test, deletes were refused for 120 s. It had no diagnostics yet, and has not recurred in
about 20 runs. Either the test's filler took the released reserve, or it was a bug that `587d2f2` fixed.

## Memory and file descriptors

| Bug | Found by |
|---|---|
| Unread responses to unary calls were unbounded: 1,000 reads of 1 MiB took 1,181 MiB. | Reading hyper's send path |
| Requests being received were unbounded, and 40 of 64 MiB got the node killed under a 1 GiB cap. | The overload tests |
| An idle stream kept its largest buffers for life. | The overload tests |
| Connections, and separately the cache of open segments, could take the last file descriptor, and the next manifest write stopped the node. | The overload tests; review |

## Stalls and collapses

| Bug | Found by |
|---|---|
| Metadata with a valid checksum but inconsistent content hung the writer or a read, or overflowed. | Fuzzing with recomputed checksums |
| Background work locked every branch shard and then waited for the segment table, so all requests stopped while the cleaner planned. | Review of the lock order |
| After a restart under open-loop load, 21,000 branches shared one queue of disk reads, and none finished before its timeout for 25 s. | `bench-storage many-files` |
| While a node was down, each retry still prepared and rolled back a branch on every healthy participant. | `xalog storm` |
| An overload became a storm of `ReleaseOutcomes` calls. | A profile of the fleet |
| The cleaner's throttle ignored spare and retired segments, so the log reached 701 MiB against a bound of 655. | `bench-storage stalled` |
| All shards of the row cache grew at once, under their locks: a stall of 200 to 300 ms. Neither this fix nor the previous one has a test. | `bench-storage cleaning` |
| A throttled branch could wait for a record that never came. It has no test: the window is between two atomic loads. | Review |
| `xalog resolve` left a killed coordinator's active branches locked until their timeout. | A test that kills at each step |
| A retried startup took a new mirror for a member that had lost its records; a failed engine never exited while it waited for a mirror; an idle node did not notice a lost mirror; a late `Fence` revoked an admission; a damaged heuristic reason was not repaired. | The mirrored simulation |
| A directory's lock outlived `close` in a child that another thread had forked. | A flaky backup test |

## Operations

| Bug | Found by |
|---|---|
| Latency histograms had no `+Inf` bucket, so the slow-sync alert could never fire. | Reading a real scrape; the alert's own test used invented series |
| A restored store refused xalog's coordinator for ever. One damaged value, even a dead one, failed every backup. `status` did not show a dead mirror. Scans made a thread hand-off for each uncached value. | Following the runbook |

## Known, and not fixed

- A transient `EMFILE` or `ENOMEM` on opening a segment is reported as `DATA_CORRUPTED`, and the cleaner skips that segment until a restart.
- The holders of a shared lock are a list, so restoring 200,000 prepared branches that share one key is quadratic.
- The cleaner's buffers for a 64 MiB record, an estimated 200 MiB for each thread, count against no limit.
- A mirror's listener has no limit on connections.
- `xalog bench` and `xalog storm` report "a decision was not acknowledged in 30s" also when the decision returned as pending at once.
