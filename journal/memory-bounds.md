# Memory on a cold store

## Problem

With 128 MiB each of cache and branch memory under a 512 MiB cap, which was the runbook's sizing, the kernel killed a node on `cold-steady-state.toml`.
With 512 bookings in flight, 890b57d reached 407 MiB of anonymous memory while branches held 9. At an offered 15,000 a second it was killed, after reaching 501 MiB in two minutes.

The first guess was the memtables. But memory rose by 40 MiB during a throttle, with no request running and no row swapped.

## Causes

| Cause | How known | Remedy |
|---|---|---|
| Waiting requests held up to 83 MiB of branch memory | Metrics | The [admission queue](admission-queue.md); now under 20 |
| Lookups pinned an epoch across up to 256 serial disk reads, on 32 threads. Until then no evicted block is freed | Reading | No read waits under a pin; a debug assertion checks it |
| They also held a snapshot, and so flushed memtables | Reading | They keep only its tables |
| Memtables could reach 120 MiB. Nothing limited the cleaner's inserts, or deletes on a full volume | `memtable_limit.rs`: seven times the limit | 72 MiB for all |
| A pass kept every surviving key, and looked up a whole batch at once | Reading | The swap reads keys back from the output; 8,192 lookups at a time |
| Usage changes grew until the next checkpoint or pass | Reading | Collected after 8 MiB of log |
| The pinned pool of huge pages kept its peak of 138 MiB | `memory.stat` | Removed |
| mimalloc's pages for 60 to 85 threads | A counting allocator | jemalloc |

The gains of the rows found by reading were not measured apart.

## The allocator

Plain mimalloc on small pages replaced the [pool, side heap](memory.md), prefault thread and thread cache first (`033b042` has it). That was a mistake.
While a client deleted a cold store's rows, for a minute each:

| Allocator | Live, MiB | Anonymous resident, MiB |
|---|---|---|
| mimalloc | 135 to 160 | 263 to 293 |
| **jemalloc, four arenas, decay in 1 s** | 139 to 151 | 187 to 201 |

`cold-steady-state.toml` at an offered 15,000 a second, under the same cap:

| Build | Bookings ran for | Peak anonymous, MiB |
|---|---|---|
| 890b57d | Killed | 503 |
| Every remedy but the allocator's | 4 minutes, 17 segments cleaned | 388, and rising |
| **With jemalloc** | 14 minutes, 7 segments; then 5.5 minutes, 40 segments | 240; 239 |

So the allocator was the largest cause: without its replacement, memory beside the cache and the branches still exceeded 256 MiB with the kernel's 13. The shared disk
sustained only 1,000 to 2,300 bookings a second, and the runs were interrupted before their audits. The test in `scenarios/memory.rs` guards the rule, but does not reproduce this
fault: 890b57d passes it too, at 142 MiB.

## The cost

Node CPU for a booking of `single-node.toml`, in µs. Both builds are the same but for the allocator, use thin LTO, and ran at the same time for 8 to 12 s. The 32-core AMD EPYC VM
had a load average of 50 to 107, and reached only 4,000 to 13,000 bookings a second, so these only rank the options.

| Cache, request threads | The previous allocator | jemalloc |
|---|---|---|
| 256 MiB, 2 | 71.4, 68.7, 72.2 | 76.6, 72.8, 81.0 |
| 256 MiB, 1 | 62.0, 61.9, 62.7 | 65.3, 66.5, 67.0 |
| 4 GiB, 2 | 66.1, 64.0, 61.3 | 76.6, 73.0, 73.8 |
| 4 GiB, 1 | 65.0, 63.8, 64.1 | 73.0, 63.8, 64.7 |

So it costs 5 to 12% with the default cache, and 0 to 20% with a large one. No allocator function is among the 16 hottest, and never returning memory did not help (71.2, 66.4, 65.9).
[A repeat](removals.md#the-allocator) on otherwise idle VMs, with each removed part alone, found about 5% and 3%.

## Memory

The runbook has the sizing rule. Its fixed part covers these:

| Consumer | Bound |
|---|---|
| Active and frozen memtables | 72 MiB, and 16 to 32 bytes for each entry that is being flushed |
| Unsynced log | 32 MiB |
| Values of 64 KiB or more that are being read from the disk | 32 MiB |
| The cleaner's marks | A sixteenth of `--cache-size`; what exceeds 16 MiB comes out of the cache |
| Each of two cleaning passes | One batch, 8,192 lookups, and 4 bytes for each surviving row |
| Each of two compactions | One partition of each run |
| Evicted index blocks | Freed when the lookups that are running have ended or begin to wait for the disk |
| Threads, and the allocator's partly used pages | No hard bound |

Transparent huge pages save CPU time, but make the unused parts of a heap resident. So the heap uses them only with a `--cache-size` of 2 GiB or more, of which
512 MiB then pays for the waste. With a smaller cache, freed memory returns to the operating system.
