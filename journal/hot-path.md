# The hot path

The targets are 240,000 branches/s on 8 cores, and 30,000 bookings/s on 40 nodes, both at p99 of 10 ms. Neither is met;
[docs/performance.md](../docs/performance.md) has the current figures and the roofline. [threading.md](threading.md) has the
changes to threads.

Figures here are **single runs** of 6 to 20 s on an otherwise idle 32-core AMD EPYC VM, and identical runs differ by about 10%.
Only the total, from [the baseline](baseline.md) to the current code, was measured three times alternately.

## One node

The estimate before any code was 25 µs of CPU a branch. The first measurement was 53 to 60 µs. The profile is flat: no symbol has
more than 3%, and most of the top ones wait for memory, as cache lines move between cores.

| Change | Commit | Effect |
|---|---|---|
| Locks and prepared branches in hash tables that sort only while ranges are read; consecutive XIDs in one shard; padded counters | `1a8f7fd` | The B-tree search, about 2% of samples, left the profile |
| The cleaner skips the lookup of values that commits are known to have replaced | `a91b194` | Its row-cache search, 2.3% of samples, left the profile |
| A read checks the manifest only after a removal | `79c3e41` | Not visible |
| These three, with the index's row cache | | 53.1 to 46.6 µs a branch, and 127,189 to 147,082 branches/s. They were not measured one by one, and the first run had 2,048 clients for 20 s, the second 1,536 for 8 s |

What remains at saturation, of 44.6 µs:

| Threads | Share | Largest parts |
|---|---|---|
| Requests | 70% | Index lookups and inserts; `pread` of two values; locks; about 28 allocations; copies |
| Cleaner | 17% | One lookup and one insert for each inserted row, which it moves once |
| Compaction; checkpoints | 5%; 4% | |
| Log writer | 3% | |

Not tried yet: prefetching the index and lock buckets of a whole batch of requests, a write-through value cache in place of
`pread`, fewer allocations, sorted lookups in the cleaner, profile-guided optimization.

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
It now starts at 3 times and stops pacing early (`ae9cfdb`); one of three runs still did, and the cause is not established.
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
the node would need a value cache of its own. Neither they nor io_uring have been built into the node.

## Reading a value that is not synced yet

A one-phase commit releases its lock early, but the next update of that key found its value in a batch that was not written, and waited for
the sync while holding the lock: 3,700 commits/s at Zipf 0.9. Such values are now copied from the pending batch (`32cda4c`).
