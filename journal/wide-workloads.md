# Workloads that were not tuned for

The target is p99 of 25 ms at 750 bookings/s per node. [docs/contention.md](../docs/contention.md#other-workloads) has the current figures, on one
machine.

## First attempt, on separate machines

Every workload missed the target. A round trip there is 3 to 7 ms, so even an almost idle cluster has a p99 of 34 ms, and locks are held for 10 to 15 ms.
The machines are those of [docs/scale-out.md](../docs/scale-out.md), with eight nodes at 6,000 bookings/s. Each figure is one run of 12 to 15 s.

| Workload | One generator: bookings/s (p99 in ms) | Four generators | One generator at half the rate |
|---|---|---|---|
| Values of 1 to 16 KB | 5,940 (101) | 5,943 (64) | |
| Skewed nodes, sixfold bursts | 10,890 (369) | 10,890 (553) | |
| `skewed-bursts.toml` | 7,990 (3,064) | | 3,974 (40) |
| 40 operations a branch | 5,928 (211) | 3,688, overloaded | 2,966 (39) |
| `mixed.toml` | 2,908, overloaded | 2,768, overloaded | 2,849 (84) |
| 90% read-only branches, Zipf 0.9 | 3,412, overloaded | 1,998, overloaded | 2,773, overloaded |
| All 8 nodes in each booking, 30% rolled back | 3,689 (9,175) | | 2,106 (107) |
| Two scans of 200 rows a branch | 302, overloaded | | |

Bursts add to the rate, and rollbacks are not counted. "Overloaded" means that bookings failed and p99 was 9 s or more.

Those without a file name are now in `workloads/`. They are `fleet.toml` with 8 nodes and these changes:

| Workload | Changes |
|---|---|
| Large values | 20,000 keys, values of 1,000 to 16,000 bytes, key theta 0.3 |
| Sixfold bursts | Node theta 0.95, key theta 0.5, a burst of 6 for 1 s in 5 |
| 40 operations | 20 updates, 10 inserts, 10 deletes; 128-byte keys, values of 32 to 64 bytes, uniform |
| Read-only | 90% read-only branches, 10 reads, one scan, key theta 0.9 |
| All nodes | 8 nodes a booking, 30% rollbacks, 20,000 stalled branches a node |
| Long scans | Two scans of 200 rows, key theta 0.3 |

### Causes

These are estimates from the workloads' parameters, except where a run is named.

| Workload | Cause |
|---|---|
| All nodes; `skewed-bursts.toml` | The hottest key's bound. It gets about 90 updates a second, and 180 in a burst, with holds of over 10 ms. |
| Read-only | Nearly every booking reads some node's hottest key, and its writers make the readers queue. |
| Long scans | 480 KB of responses a booking is 2.9 GB/s. One generator's tunnel carried about 0.2. |
| `mixed.toml`; 40 operations from four processes | Lock contention that feeds itself: see below. |

### The worst gap

`mixed.toml` commits 3,400/s with 128 in flight, 3,540 with 512, and 2,900 in an open loop at 6,000, where 31,000 bookings failed in 14 s.

- The first guess was deadlocks inside a node, because the coordinator does not sort a branch that scans. The workload already sorts its operations.
- The second was the generator's tunnel, at 230 MB/s. Four generators did no better.
- What remains is thrashing. A conflict is retried one node after another, which holds locks several times as long and causes more conflicts. The
  coordinator's key queues prevent that only for exclusive keys within one process. The 40-operation workload shows it: 5,928/s from one process, and
  3,688 from four.

Limiting four generators to 64 bookings in flight each gave 3,853/s instead of 2,768 for `mixed.toml`, and 4,255 instead of 3,688 for 40 operations
(one run each). So an adaptive limit in the coordinator would soften the overload, but not reach 6,000 on this network. Shared keys in the key queues
were the other candidate. Both were built later.

### On one node

`bench-storage operations` found no request that is slow out of proportion, except the read-only branch with a scan: 209 µs of CPU for 22 rows, where
a scan of 100 rows takes 225. Taking or releasing a range lock locks all 32 shards of the lock table, which is the likely cause. It was not profiled.

## Second attempt, on one machine

| Gap | Change |
|---|---|
| Readers and writers met on the nodes | [Readers in the key queues, and deferred read-only votes](coordinator-hot-keys.md#readers) |
| Every wait timed out under load | [An adaptive timeout and admission limit](load-control.md) |
| Range locks | [A new lock table](lock-table.md) |
| The generator's one thread was saturated | The default number of coordinators allows for the work in a branch. With four instead of one, `mixed.toml` went from 3,500 to 5,699 bookings/s (one run each). |

The total, from `5e2665b` to `a77aa3e`, also includes the index's faster scans and the value cache. Four nodes at 3,000 bookings/s, on an 8-core AMD EPYC
VM with a busy host, in three alternated runs:

| Workload | | Bookings/s | p99, ms | Failed |
|---|---|---|---|---|
| `mixed.toml` | Before | 1,435, 1,404, 1,495 | 6,062, 6,095, 5,997 | 472 to 1,081 |
| | After | 2,947, 2,142, 2,716 | 365, 1,966, 457 | 0 |
| `read-mostly.toml` | Before | 1,695, 1,999, 1,686 | 7,406, 6,652, 6,914 | 0 to 368 |
| | After | 2,982, 2,994, 2,989 | 39, 113, 97 | 0 |

Four more workloads were then written before any of them was run: `small-table.toml`, `work-queue.toml`, `short-scans.toml` and `validation.toml`. The
first two met the target at once. `short-scans.toml` began with a p99 of 430 to 2,700 ms. We suspected the key queues, but a simulation gave them three
times the capacity needed, and a trace showed request threads that ran for 10 to 40 ms without a pause. With the faster scans and link-time
optimization its p99 is 25 to 101 ms. A busy request thread is also what we see in `mixed.toml` and `many-operations.toml`, and is the next thing to fix.

## The interrupt CPU

Only four of twelve workloads held 25 ms, and a request thread was at times busy for 10 to 20 ms on end. The first guesses were cache growth and sorting
the memtable. Selecting the samples of every run longer than 8 ms showed a third of them in the block layer's soft interrupt: the thread was on the one CPU that takes
the disk's interrupts. The current figures leave that CPU out. These, with an earlier build and 5 s runs, did not:

| Workload | Bookings/s | p50, ms | p99, ms | Cores: nodes, generator |
|---|---|---|---|---|
| `read-mostly.toml` | 5,940 | 2.9 to 3.6 | 23; 20; 21 | 5.6, 2.4 |
| `large-values.toml` | 5,930 | 5.5 to 7.4 | 22; 20; 27 | 3.6, 1.0 |
| `all-nodes.toml` | 4,220 | 6.2 to 7.1 | 34; 48; 29 | 5.8, 2.0 |
| `skewed-bursts.toml`, 10 s † | 8,300 | 6.2 to 9.5 | 36; 41; 41 | 5.0, 2.1 |
| `sixfold-bursts.toml` | 11,880 | 5.5 to 6.0 | 27; 90; 84 | 4.6, 2.7 |
| `many-operations.toml` | 5,940 | 6.9 to 7.6 | 101; 79; 42 | 9.1, 2.7 |
| `mixed.toml` | 5,710 | 5.5 to 12 | 399; 70; 38 | 6.1, 2.4 |
| `long-scans.toml`, 96 in flight † | 1,855 to 2,415 at most | 32 to 34 | 121; 114; 207 | 10.4, 4.6 |
| `small-table.toml` | 5,940 | 3.2 to 3.6 | 7.4; 23; 11 | 2.6, 1.0 |
| `work-queue.toml` | 5,950 | 3.3 to 3.9 | 32; 12; 16 | 3.4, 1.4 |
| `short-scans.toml` | 5,940 | 4.8 to 5.4 | 101; 25; 41 | 6.0, 1.9 |
| `validation.toml` | 7,180 | 5.2 to 6.0 | 71; 121; 89 | 5.3, 3.2 |
