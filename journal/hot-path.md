# The hot path

The targets are 240,000 branches/s on 8 cores, and 30,000 bookings/s on 40 nodes, both at p99 of 10 ms. Neither is met;
[measurements-0.1.0.md](measurements-0.1.0.md#roofline) has the release's figures and the roofline. [threading.md](threading.md) has the
changes to threads.

Figures here are **single runs** of 6 to 20 s on an otherwise idle 32-core AMD EPYC VM, and identical runs differ by about 10%.
Only the total, from [the baseline](baseline.md) to the current code, was measured three times alternately.

## One node, from 60 to 46 µs

The estimate before any code was 25 µs of CPU a branch. The first measurement was 53 to 60 µs. The profile is flat: no symbol has
more than 3%, and most of the top ones wait for memory, as cache lines move between cores.

| Change | Commit | Effect |
|---|---|---|
| Locks and prepared branches in hash tables that sort only while ranges are read; consecutive XIDs in one shard; padded counters | `1a8f7fd` | The B-tree search, about 2% of samples, left the profile |
| The cleaner skips the lookup of values that commits are known to have replaced | `a91b194` | Its row-cache search, 2.3% of samples, left the profile |
| A read checks the manifest only after a removal | `79c3e41` | Not visible |
| These three, with the index's row cache | | 53.1 to 46.6 µs a branch, and 127,189 to 147,082 branches/s. They were not measured one by one, and the first run had 2,048 clients for 20 s, the second 1,536 for 8 s |

What remained at saturation, of 44.6 µs:

| Threads | Share | Largest parts |
|---|---|---|
| Requests | 70% | Index lookups and inserts; `pread` of two values; locks; about 28 allocations; copies |
| Cleaner | 17% | One lookup and one insert for each inserted row, which it moves once |
| Compaction; checkpoints | 5%; 4% | |
| Log writer | 3% | |

## From 46 to 28 µs

A ping-pong between two cores showed why the profile was flat: a cache line takes 220 ns to move between most pairs of these
cores, and an uncontended atomic operation takes 8 ns. A branch took about 150 such misses, one after another. A call tree, in µs
of a branch that took 51 on a busy host, gave the order of work:

| Part | Before | After, of 35 on a busy host | What changed |
|---|---|---|---|
| Reading two values | 6.8 | 1.0 | The value cache |
| Looking up two hot keys | 4.8 | 1.9 | The row cache keeps its entries when it grows, and is prefetched |
| Three locks, taken and released | 4.4 | 2.0 | [The lock table](lock-table.md), prefetched |
| Four index inserts | 2.8 | 0.9 | Prefetched; the memtable's table has one line a lookup |
| Prefetching itself | | 2.8 | |
| Decoding | 2.2 | 1.7 | The thread cache |
| Cleaner | 6.7 | 6.0 | Sorted lookups, one run at a time |
| Flush and compaction | 4.8 | 2.9 | Prefetching in the sort; half as many checkpoints at saturation |

The caches were still filling in both profiles.

### The value cache (`c6b9056`)

A `pread` of a cached page cost 3 µs: the file table, the page cache's tree, the copy, and the checksum. The options:

- **Map the segments.** A cold page would block a request thread, and a media error would be `SIGBUS`. Not built.
- **Values in the row cache.** One lookup finds both, but seven times fewer keys fit, and a miss then costs both searches. Not built.
- **A separate ring, labelled by position.** Chosen. The bytes at a position never change, so nothing needs invalidation, and a wrong or
  stale slot is only a miss. A prepare overwrites its key's record, which nobody can read before the decision, and the cleaner relabels it.

### Prefetching (`c6b9056`, `a604a77`)

A key needs three dependent lines: its shard's mutex, a set or bucket, and a slot or record. Before a request runs, all its keys take each
step together. Looking ahead to the next request would hide the waits that remain, but with 32 shards another core takes a mutex's line
about every 9 µs. `hashbrown` does not expose the address of a bucket, so the memtable has its own table.

### The allocator (`f3ded4b`)

`mi_wmalloc_small` was the top symbol, all of it in the load of a free block's link. mimalloc reuses a freed block only after the rest of
its page, so every short-lived block was cold. jemalloc, whose thread cache is last in, first out, confirmed that: see the table below. It was not
adopted, because [the huge-page pool](memory.md) is built on mimalloc's arenas. A cache of 8 KiB a size class in front of mimalloc has the same effect on the profile.

### Each change by itself

Three runs each, alternately, on an idle 32-core AMD EPYC VM (append and sync 185 to 460 µs), 4 s after a warm-up of 6 s. Its host
slowed whole runs by up to 40%, so the last column divides the node's CPU by the load generator's in the same run.

| One feature of `abbe826` turned off, 2,048 clients | Node CPU per branch, µs | Over the generator's |
|---|---|---|
| None | 34.3, 39.2, 30.7 | 1.84, 1.57, 1.65 |
| Prefetching | 33.7, 49.0, 37.6 | 1.91, 1.87, 1.95 |
| The value cache | 30.1, 35.5, 41.7 | 1.80, 1.73, 1.77 |
| The thread cache, in the generator too | 30.1, 27.4, 27.3 | 1.70, 1.67, 1.59 |
| The longer checkpoint interval | 28.6, 27.6, 27.3 | 1.73, 1.76, 1.74 |

The first three rows always ran on a slower host than the last two. So this shows a gain for prefetching only. The longer interval (`9f34e88`: twice the log and memtable
at high rates) costs memory and restart time, so it was removed after the final figures were taken.

| Build of `bc58c89`, 1,536 clients, 16 coordinators | Branches/s | Node CPU per branch, µs |
|---|---|---|
| Thin LTO | 143,446, 173,317, 180,966 | 42.2, 36.6, 35.1 |
| The same with jemalloc, on huge pages | 182,372, 197,636, 194,550 | 33.8, 31.5, 32.4 |
| Fat LTO, one code generation unit (`abbe826`) | 194,423, 192,506, 205,671 | 32.1, 32.3, 30.6 |
| The same, profile-guided | 212,714, 210,350, 208,770 | 27.7, 28.2, 27.6 |

Fat LTO triples the time of a release build on 32 cores. That profile came from a workload much like the benchmark's. A script that trained on three
unlike ones (`811cf44`) gave 237,200, 235,398 and 253,008 branches/s against 225,308, 259,278 and 248,092 without a profile, and was removed.

### In total

| Three runs | [The baseline](baseline.md) | `5e2665b` | `2a226f8` |
|---|---|---|---|
| One node, 4,096 clients, 8 GiB cache: branches/s | 145,665, 142,985, 143,780 | | 225,308, 259,278, 248,092 |
| Node CPU per branch, µs | 45.9, 46.5, 46.2 | | 29.6, 24.7, 25.4 |
| The fleet at 30,000/s: p99, ms | Collapses | 180, 72, 69 | 68, 20, 20, off the interrupt CPU |
| Uniform fleet at saturation, first 5 s | | 88,222, 106,970, 125,283 | 40,000, 134,000, 131,000 (`ee0d0ee`) |
| One client: p50, ms | | 0.89, 0.86, 1.01 | 0.87, 0.80, 0.77 (`ee0d0ee`) |

The last two rows alternated on one machine. The columns of the others come from separate machines of one kind.

[Thread priorities and the balance of connections](threading.md#which-thread-runs-first) came later. With 7 coordinators and 1,100 clients, three runs alternately:

| | Branches/s | p99, ms |
|---|---|---|
| `311fc1d` | 170,230, 177,259, 171,121 | 19.7, 13.0, 13.2 |
| `e882140`, with every change in between | 177,539, 179,991, 192,744 | 10.5, 10.9, 10.2 |

Over 60 s, the rate near p99 of 10 ms rose from 135,000 to 177,000, on separate machines of one kind. The peak did not rise: 216,000 to 239,000 with 3,072 clients.

### Tried without gain

| Idea | Result |
|---|---|
| Background threads under `SCHED_IDLE` | One run had p99 of 12 ms against 20, and the next three 40, 17 and 60 against 45, 17 and 17. An idle thread that holds a shard's lock stops everyone |
| Each request thread pinned to a core | 194,914 against 227,451 branches/s, one run. Threads migrated only about 10 times a second anyway |
| `sync_file_range` in place of the intermediate syncs of cleaner outputs, tables and zero fills | p99 of 13.2, 14.0, 15.9 ms against 19.5, 13.1, 12.2 |
| Sending responses after 32 or 16 requests instead of 128, to break up convoys | p50 of 6.7 and 6.9 ms against 6.8, one run each |
| Six coordinators and connections instead of eight | p99 of 18.8 ms against 19.8, one run each |

## The request threads, again

[background-cpu.md](background-cpu.md) has the other threads' changes.

The host of this VM changed one binary's CPU time from 21 to 30 µs a branch within minutes, so runs in sequence showed nothing. Instead **two benchmarks ran at the same time,** each
with 8 cores for its node, and a switch in one build selected the variant. Swapping the sides changed a result by 0.5 µs or less, except in the last row. The pair shares the disk, so its rates mean little.
Builds have thin LTO, and a row is one pair of 5 to 6 s unless it lists two.

| Change | Commit | Node CPU per branch with it, µs | Without | Kept |
|---|---|---|---|---|
| The whole heap on huge pages | `986db63` | 35.9; 28.9 | 39.0; 33.6 | From a cache of 2 GiB on |
| 256 index shards instead of 32 | `eeb3b22` | 30.2, p99 19 ms | 32.1, p99 35 ms | Yes |
| Empty key ranges | `eeb3b22` | 30.2 | 30.8 | Yes |
| Those three, with spinning for the log's mutex and 256 branch shards, at 120,000/s | | 38.3; 38.0 | 41.8; 41.3 | |
| A shard in one cache line, and a thread cache that prefetches its next block | `eeb3b22` | 36.5 | 36.3 | Yes, although only the profile improved |
| Decoding and prefetching eight requests together | `eeb3b22`, removed in `02f75f2` | 29.2 | 29.1 | No |
| Prefetching the log's mutex before a record is encoded | | 36.2 | 36.1 | No |
| At least 1 ms between two syncs | | 31.7 | 30.3 | No |
| A longer time slice for request threads than for the writer | | 32.7 | 32.5 | No |
| Faulting huge pages in ahead | `5300e5b` | 23.5; 23.4 | 24.8; 21.9 | Yes, for the stalls below |

**The wrong guess was latency.** A request waits for three dependent misses, so a group of eight was expected to save seven eighths of that. But the samples lay on the prefetch instructions themselves:
each waited for its page walk. A loop of independent prefetches costs 32 ns a line on small pages and 17 on huge ones, and a branch touches about 80 lines. So throughput is the limit, and huge pages raise it.
[memory.md](memory.md) had found no such gain, in runs that were made in sequence.

The 256 shards first lost what they gained, because their smaller tables fell out of the pool of huge pages. A first comparison also gave the 32 shards an eighth of the cache, and so overstated the gain.

A heap on huge pages cannot return holes, and the block cache leaves holes when the other caches push it back. So with a large cache the blocks never exceed their share, and 512 MiB of the cache size pays for the remaining waste.

New keys of one client ascend, and each took a search of the fences of every run: 2.3 of 47 µs with the XID's. An empty range cut that to 0.6 of 41. Random keys gain nothing, and pay for at most 64 seeks after each flush.

`crc-fast` was no faster than `crc32c` up to 400 bytes, and twice as fast from 2 KiB on, which is about 1% of a branch.

### Stalls

A trace of context switches, 3 s at 213,000 branches/s, showed three stalls of all request threads:

| Length | Cause | Remedy |
|---|---|---|
| 9 to 15 ms, twice | The first write to a huge page, under a shard's lock. Clearing it took 7 to 9 ms, probably because the host backs it 4 KiB at a time | A thread faults in the next three pages |
| 4 ms | mimalloc returned memory under such a lock, and waited for the other cores' TLB flushes | A heap on huge pages returns none |

A second trace still had one such fault, when only large blocks moved the frontier; now every block does. p99 did not change measurably in the pairs above.

Single threads also wait about 4 ms a few times a second. The guess was a background thread that keeps the core until the next tick. But those displaced request threads for only 15 ms in 2.5 s, while request threads
displaced each other for 320 ms. Yielding every 200 µs gave p99 of 17.9 against 16.7 ms. Request slices of 2.5 and 5 ms gave 15.3 and 13.2 against 11.8. Each is the median second of one run that changed the setting every 3 s. Neither was kept.

### What bounds it now

With 1,400 clients and about 200,000 branches/s, the node's cores are 35 to 40% idle, and the disk has a request in flight 92 to 95% of the time. A block trace:

| Requests | A second | Size | Mean time, ms |
|---|---|---|---|
| The node's log | 1,000 | 271 KiB | 0.27 |
| Seven decision logs | 7,000 | 5 KiB | 0.18 |
| Inodes of those logs | 1,800 | 4 KiB | 0.14 |
| Cleaner, checkpoints and compaction | 190 | 0.7 to 1.5 MiB | 0.7 to 1.4 |
| Flushes | 4,600 | | 0.12 |

The node's sync takes 0.75 ms in that queue, and 0.26 ms pass before the next. A branch waits one and a half such cycles twice.

## Scans

A scan of 20 rows cost 137 µs beside writes. Each of the memtable's 32 shards kept its own order, and was searched under its lock, twice:
once to plan and once under the range lock.

| Change | Node CPU for a branch with one such scan, one run each on a busy machine |
|---|---|
| Before | 214 µs |
| One order for the memtable, built by the scans; values prefetched (`bc58c89`) | 131 µs |

`a77aa3e` then replaced the second plan by a check that the active memtable is unchanged in the range. It was not timed by itself. Its first version
compared generations after it had read the snapshot, and a freeze between the two let a phantom through. The simulation has one thread and could not
see that; a review did (`26d8821`).

## The tail at 100,000 branches/s

p50 is 4 ms and p99 is 12 to 20 ms, although a sync takes 0.4 to 0.6 ms at p50 and 1.5 ms at p99. A few syncs a second take 3 to 7 ms,
in the flush and not in the write, and the threads are busy enough that the backlog takes longer than that to drain.

| Suspect | Test | p99, ms |
|---|---|---|
| | As it is | 16.8 |
| The cleaner | Turned off | 21.4 |
| Its 1 MiB writes | 256 KiB | 23.9 |
| Discards of deleted files | Mounted without `discard` | 14.7 |
| The checkpoint's pause of all appends | Timed: 40 to 300 µs | |

So it is none of those. The syncs of checkpoints, index tables and zero fills remain, and so does the host.

Pacing the cleaner at 1.5 times the write rate (`32cda4c`) did not lower p99, and two of three runs began with a backlog.
It now starts at 3 times and stops pacing early (`ef3b25d`); one of three runs still did, and the cause is not established.
It is kept for disks slower than this one, where it is untested.

## The fleet

The baseline committed 8,000 to 14,000 of 30,000 bookings/s.

1. **A storm of releases.** Each slow transaction split the released range of all 40 nodes, five times a second. Under overload
   thousands were slow, so `release_range` and its comparisons led the nodes' profile. Short gaps now wait (`b4ab65b`). Node CPU per booking
   fell from 906 to 690 µs, but throughput only rose from 14,893 to 15,456: it amplified the overload and was not its cause.
2. **Commits sent one by one**, and **wake-ups around each sync**: see [threading.md](threading.md). With both fixed it sustains 30,000.
3. **Large folios.** Zero-filling with 1 MiB writes gave the page cache 1 MiB folios. Each 4 KiB sync then walked 256 buffer heads three
   times, and `/proc/PID/io` counted 3.5 MB a booking. Writes are now at most 64 KiB. With 16 KiB, one client went from 804 to 876
   branches/s.

What remains is the shared disk and the scheduler. With 44 writers `fio` gets one sync each per 1.2 ms. The nodes see 1.75 ms, and with
their CPU work a cycle is about 2.3 ms. A booking waits for the slowest of three nodes twice, and for the coordinator once: about five
cycles. Even at 10,000 bookings/s p50 is 14 ms, because every node is still always syncing. At 1,000/s it is 2.2 ms.

## Buffered or direct writes

`fio`, overwriting written blocks, syncs a second:

| | Buffered, `fdatasync` | `O_DIRECT`, `fdatasync` | `O_DIRECT`, `O_DSYNC` |
|---|---|---|---|
| 4 KiB, 1 writer | 6,210 | 6,871 | 6,474 |
| 8 KiB, 44 writers | 36,866 | 35,781 | 37,821 |
| 128 KiB, 1 writer | 4,681 | 5,016 | |
| 1 MiB, 1 writer | 1,498 | 1,867 | |

Direct writes gain up to 10% at the sizes that matter. They would take recent values, and the cleaner's victims, out of the page cache, so
the node would need a value cache of its own. Both they and io_uring were later built into the node, and lost: see [log-writes.md](log-writes.md).

## Reading a value that is not synced yet

A one-phase commit releases its lock early, but the next update of that key found its value in a batch that was not written, and waited for
the sync while holding the lock: 3,700 commits/s at Zipf 0.9. Such values are now copied from the pending batch (`32cda4c`).
