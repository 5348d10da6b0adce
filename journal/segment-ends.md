# The stall at the end of each segment

## Problem

One node was [11% slower](thread-packing.md#against-the-targets) than `0d4ad8fc`, and forty nodes had a p99 of 32 to 34 ms, where `a1a6512` had 20 to 23.

**The wrong guess was a single costly function.** In profiles of both builds, scaled to the generator's CPU time, the request threads differ by -1 to +3% in four pairs on a busy machine, and by +20% in a fifth, which is
unexplained. The additions are diffuse, and each is about 1% or less: the poll of the member watch, the trace's task-local, clock reads and the index's views. The VM has no instruction counters. Two things outside those threads matter more:

- **The history's first GiB.** No file is recycled [until the history is full](change-feed.md#what-the-history-writes), so each segment is zero-filled. In runs of 14 s a branch wrote 4,970 bytes instead of 4,090 to 4,400. The 11% came from
  runs of 3 to 6 s. With `--history-size=0`, one pair of 10 s on an idle machine gave 198,505 branches/s for `0d4ad8fc` and 188,607 for `0c0c2340`. The fill happens once in a store's life, and was left as it is.
- **The manifest in the commit path.** [The copy of the newest batch](bugs/k2-damaged-last-batch-is-cut.md) lies at the end of its segment. The last batches reach it and leave no room for their own, so the writer records them in the manifest instead: about three times for each
  segment, with two syncs each, behind the mutex of the allocator and the cleaner. `xalog_sync_duration` includes none of that. `0d4ad8fc` has this stall too, and `a1a6512` has no copy.

## Options

The early end sets `ends_segment` on a batch that leaves less than four of its lengths, or 128 KiB. It gives up at most a sixteenth of the segment, and only if the next one exists and the volume is not full.
The format and recovery are unchanged, and the manifest remains the fallback. A leader with followers writes no copy, and is not affected.

Each table is **one run** without LTO on an otherwise idle 32-core AMD EPYC VM, in which all processes switched variants at random. That ranks the options and no more. Every audit passed. The switches are not on main.

One node, saturated as in [the manual](../docs/performance.md#one-node), with 40 intervals of 100 ms for each variant and syncs of 0.38 ms:

| Variant | Thousand branches/s | p99, ms | Manifest writes/s in the commit path |
|---|---|---|---|
| Before | 148.8 | 18.2 | 28 |
| **The early end** | 156.3 | 15.0 | 2 |
| `sync_file_range` on the batch before its copy is written | 150.3 | 17.5 | 29 |
| Both | 161.3 | 14.0 | 2 |
| No copy at all, which is unsafe and only a bound | 156.3 | 16.9 | 0 |

Forty nodes at 30,000 bookings/s from 8 processes, with 23 to 32 intervals of 250 ms for each variant. **The host was busy:** the vCPUs waited for it for 166 and 92 s in runs of 38 s. Cells are the p50, the p99 and the median interval's p99, in ms.

| Variant | Default | `--history-size=0` | Manifest writes/s |
|---|---|---|---|
| Before | 36; 264; 77 | 20.2; 61; 42 | 113 |
| **The early end** | 32; 191; 58 | 19.8; 47; 32 | 5 to 7 |
| That without the periodic record of the synced position | 32; 227; 55 | | 4 |
| No copy at all | 27; 137; 48 | 17.8; 42; 33 | 0 to 2 |

`a1a6512` had a p99 of 17.7 ms on that VM a minute later, when the host was quiet, so it cannot be compared with these.

**The early end stays.** It recovers about as much of the rate and the tail as having no copy would. While segments are still zero-filled, it wrote 4 to 6% more bytes in three pairs of runs. The earlier write-back gains 1 to 3%, which is within the noise,
[as before](log-writes.md#background-writes-beside-a-busy-log). A copy next to its batch would save a request to the device, but one damaged range would take both, so it was not built.

## Tried without a gain

`47985ed1` has both, and `7042878e` removes them. Each was profiled three times on six cores of a busy machine.

| Idea | Share of the request threads' time, before and after |
|---|---|
| Comparing XIDs by words instead of with `memcmp` | 2.0% and 2.8%, with the B-trees' searches |
| Not polling an empty set of member watches | 0.8% and 0.8%, probably because these streams do have a watch |

At 2,250 and 22,500 branches/s from 8 processes without TLS, the kernel has about 55% and 38% of the request and writer threads' samples, in syncs, wake-ups and sockets. No function of xalog exceeds 4%, and none was changed.

## The merge rule by itself

One group took 22,500 branches/s from 16 processes on the idle VM, in one run of 26 s. Every fourth second spread the connections over eight threads, as a burst does, and the two rules took turns in merging them. Both had a limit of 80%.
Each cell has three or four seconds: the CPU time of all three members in µs for a branch, the request threads in use on all three, and the p50 in ms.

| Seconds after the spread | Joining pairs | **Dividing a thread among the others** |
|---|---|---|
| 0 | 238; 3.18 | 241; 3.15 |
| 1 | 218; 8.3; 3.13 | 221; 8.2; 3.06 |
| 2 | 208; 6.4; 3.11 | 189; 5.0; 3.08 |
| 3 | 203; 5.7; 3.08 | 193; 4.9; 3.11 |

The rule stays. It saves 10 to 19 µs at the same latency, where cells that should be equal differ by 3 to 4. The pairs were still merging in the third second, so the lasting gain may be smaller.

## Against the targets

The final build was not timed against `0d4ad8fc` or `a1a6512` in alternating runs on an idle machine for this entry. [The manual](../docs/performance.md) has its figures.

| Target | Result | Roofline | Attempts | What still bounds it |
|---|---|---|---|---|
| One node is no slower than `0d4ad8fc` | Not shown. Without the history's fill it was 5% slower in one pair, and the early end gains 5% in one run | About 260,000/s on six saturated request threads at 23 µs | The early end; the earlier write-back; the two removed changes | Request threads that are about three quarters busy, with a flat profile of cache misses |
| Forty nodes have a p99 of 15 ms | Missed in every run. The early end lowers the p99 by a quarter, which would make 32 to 34 ms about 25, by extrapolation | 10 to 11 ms | The early end; no periodic record; [a sync interval](thread-packing.md#against-the-targets) | One disk for 48 logs, with a second write for each copy and about 150 MB/s of zero fill |
