# Workloads that were not tuned for

The target is p99 of 25 ms at 750 bookings/s per node. [measurements-0.1.0.md](measurements-0.1.0.md#other-workloads) has the release's figures, on one
machine.

## First attempt, on separate machines

Every workload missed the target. A round trip there is 3 to 7 ms, so even an almost idle cluster has a p99 of 34 ms, and locks are held for 10 to 15 ms.
The machines are those of [measurements-0.1.0.md](measurements-0.1.0.md#nodes-on-separate-machines), with eight nodes at 6,000 bookings/s. Each figure is one run of 12 to 15 s.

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

## Third attempt: `all-nodes.toml` and `long-scans.toml`

The figures are from a shared 32-core AMD EPYC VM with syncs of 0.2 to 0.9 ms, and builds with thin link-time optimization. "Before" is `3321b76`.
Other load disturbed some runs, and node CPU differs by about 8% between identical ones.

### `all-nodes.toml`

Its p99 for each second had a spike every 5 s, which is `recovery_interval`. Each coordinator then listed all 160,000 stalled branches, in pages of
10,000, on the thread that runs its transactions. Runs of 3 s had mostly missed that scan, so they understated the problem.

| Periodic scan, three alternated runs of 6 s | p99, ms | Worst, ms |
|---|---|---|
| Pages of 10,000 | 129, 119, 98 | 169 to 210 |
| **Pages of 250, with a pause of 4 ms** (`3e3e46b`) | 24.7, 10.5, 13.4 | 17 to 55 |

A scan that anything else requests keeps the large pages, and a periodic one switches to them at such a request. The cost is that resent decisions and
releases wait for a paced scan: at least 0.3 s beside 20,000 branches. A filter by XID prefix in `Recover` would avoid the listing, but changes the API. It was not built.

### Scans

A profile of `long-scans.toml` had no peak. Half of the rows missed the value cache and took a system call and a cache fill, and each row took two
allocations on each side. Each change was switched off alone, with 64 bookings in flight on 8 coordinators and 4 threads a node, in one run of 2 s:

| Build | Bookings/s | Node CPU for a booking, µs | Generator CPU, µs |
|---|---|---|---|
| Everything, first and last run | 6,140, 6,084 | 2,333, 2,371 | 1,127, 1,118 |
| Without one read for adjacent values | 4,693 | 3,813 | 1,168 |
| With a first batch of a whole limit of memtable keys, instead of a sixth | 5,748 | 2,659 | 1,178 |
| With HTTP/2 frames of 16 KiB instead of 256 | 5,668 | 2,501 | 1,214 |
| Without AVX-512 in the generator's check | 5,414 | 2,541 | 1,262 |
| Without all four: only rows as `Bytes`, and a key check without an allocation | 4,128 | 4,408 | 1,348 |
| Before | 4,261 | 4,108 | 1,510 |

- Only the shared read is far beyond the noise. The AVX-512 row shows that noise, because the change does not touch the node.
- `Bytes` gains nothing on the node: its reference counts cost about what the allocations did. It gains in the client, but that build hid most of it.
  A concurrent change decoded responses from a slice, which copies every row again. At 4,000 bookings/s the generator took 1,341 µs with that and 996
  without. `37a0321` restores the sharing and tests it; that commit itself was not timed.
- The smaller first batch has a cost: a scan of a dense, unsorted memtable filters it up to three times. That was not measured.
- **Much of the old limit was the benchmark's.** It gave the load 2 threads a node and at most 4 coordinators. With 4 and 8, the old code reached 4,523
  bookings/s at 96 in flight, against the 1,800 on record, and the new code 8,594. `15762f6` makes that the default for very large branches.
- `bench-storage operations scan` went from 15,302 to 57,331 scans a second, and from 240 to 69 µs each, in one run each.

### What failed

| Attempt | Result |
|---|---|
| One buffered extent, found by looking ahead in key order (`ab98da6`, replaced in `ef876e4`) | Two interleaved series of adjacent values evicted each other: 212 reads for 500 rows in a test. Sorting by log position is shorter too. |
| The generator's check without an early exit, for the baseline instruction set | 170 ns a row instead of 96, because SSE2 cannot multiply 64-bit lanes. With AVX-512 it takes half the scalar time. |
| An admission limit that reacts to 1.5% or 0.5% of conflicts instead of 4%, and keeps its counts until they suffice | 6,229 and 5,974 bookings/s against 5,725, with 600 in flight, one run each. The retries did not fall clearly. Not committed. |
| Profiling without link-time optimization | Iterator adapters were not inlined and filled the profile. |

### What remains

**The gain fades as rows are updated.** After 6.3 million random updates, 96% of the rows are on their own in the log. One run each, with 96 in flight:

| Scattered rows | Node CPU for a booking before, µs | After |
|---|---|---|
| Default cache: the value cache holds half | 5,129 | 4,584 |
| `--cache-size 1GiB` | 3,370 | 2,790 |

The misses are the kernel's page lookup and copy, and the fill of a cache that then evicts another useful row. Three things would help: a value cache that
may take the index's unused share, sampled fills from scans, and a cleaner that restores key order. None was built.

**An overload does not end by itself.** At 6,000 bookings/s with a 3 s warm-up, p99 was 12 ms on a quiet machine, and 21 and 212 ms beside another
benchmark. Beside a test suite it was 709 and 3,080 ms. With the copying client, six runs of seven collapsed, one of 30 s to 1,600 bookings/s. A trace of the
admission limits at 10,000 offered showed one coordinator at 105 to 147 and the others at 8. Our guess is that its saturated thread lengthens its commits, and so
its lock timeout, so that it counts few conflicts while it causes many. One limit for a process would end that, at the price of a shared mutex. [A smaller step](load-control.md#the-step-of-an-increase) was built instead.
