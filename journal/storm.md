# The rack storm

## Problem

The storm lost nothing, but resolved its 100,000 branches in 2.3 to 8.0 s instead of 1, and the survivors' p99 rose thirtyfold instead of
twofold. [measurements-0.1.0.md](measurements-0.1.0.md#the-rack-storm) has the release's figures.

## Tracing it

Single runs with 100,000 rows a node, on a shared 32-core VM (syncs of 0.3 to 0.5 ms), with the disk and each generator thread sampled every 250 ms.

| Run | Resolved, ms | Survivors' p99: normal, worst second, ms | What it showed |
|---|---|---|---|
| As it was | 821 | 67, 918 | |
| `--crash kill` | 192 | 56, 99 | Neither the coordinator's restart nor the decisions are slow. The cold cache is. |
| Loop devices with direct I/O | 309 | 35, 614 | Half of the resolution time was the buffered loop device. |
| The same, with no bookings on the rack | 131 | 40, 150 | The rest comes from bookings that use both halves. |
| Restarted nodes first (below), no warm-up | 229 to 291 | 33 to 46, 246 to 561 | The generator threads waited for a CPU for up to 70% of the restart. |
| The same, each half on its own CPUs | 134 | 20, 151 | |
| The same, survivors off the rack's disk | 100 | 18, 90 | The backlog of retries arrives all at once. |

The wrong guess was cold index reads at commit. A commit reads nothing: its branch is in memory, and an insert needs no lookup.

So there were two faults of the benchmark, which made 40 machines share what they would not, and two of the coordinator.

## Locks held while a cold node works

A booking ran on all of its nodes at once. On a survivor it was prepared within a millisecond, and then kept hot keys for the hundreds of
milliseconds that a cold node took. Thousands of retries did so together.

| Option | Result |
|---|---|
| Read the keys first, without locks | Not built: it hides cold reads, but not slow syncs or the backlog. |
| A limit that follows each node's latency at all times | Not built: lock waits look like slowness, and coordinators would keep disagreeing on the order of nodes. |
| The restarted nodes' branches first | Below. It costs such bookings one more sync. |
| **The same, within a window that starts at 2 a node and doubles every 400 ms** | Below. No other size was tried. |

`fleet.toml` at 10,000 bookings/s, three runs each, on an otherwise idle 32-core AMD EPYC VM with syncs of 0.2 to 0.3 ms. Commit `8b3e7ae`
selects the variants with environment variables, and `acb2770` removes them.

| Survivors' files | Variant | Resolved, ms | Survivors' normal p99, ms | In the worst second |
|---|---|---|---|---|
| In memory | Neither | 298, 255, 553 | 34, 15, 9 | 954, 219, 451 |
| In memory | Restarted nodes first | 935, 610, 747 | 24, 13, 8 | 82, 45, 38 |
| In memory | **And the window** | 301, 258, 212 | 21, 8, 7 | 33, 13, 10 |
| On the rack's disk | Neither, shared CPUs, one generator thread | 700, 785, 677 | 14, 13, 11 | 553, 713, 553 |
| On the rack's disk | Restarted nodes first | 863, 453, 596 | 18, 14, 14 | 350, 186, 246 |
| On the rack's disk | **And the window** | 154, 191, 200 | 14, 13, 16 | 134, 156, 208 |

The order alone made resolution slower, probably because the whole backlog's cold reads then compete with the decisions. The window was
meant for the survivors, and helped resolution as much. It did not cost the delayed bookings anything visible: their worst p99 was 0.7 to 0.9 s
with it, and 0.8 to 1.3 s with neither.

What remains on one disk is the disk. Twenty nodes warm their caches at 1.1 to 1.9 GB/s together, which is all that it delivers, and
a flush then takes 3.7 ms instead of 0.5. The old and the final code, alternately, on one disk (syncs of 0.2 to 0.4 ms):

| | Resolved, ms | Survivors' normal p99, ms | In the worst second | Bookings on all nodes: p99 in the second after the restart |
|---|---|---|---|---|
| Old code and old benchmark | 1,727, 648, 612 | 43, 26, 32 | 2,130, 623, 459 | 2,425, 668, 672 |
| Final | 157, 143, 173 | 17, 16, 14 | 141, 187, 182 | 782, 795, 836 |
| Final, with the warm-up turned off | 200, 181, 43 | 16, 15, 12 | 57, 59, 57 | 135, 184, 141 |

The old code took 0.6 to 1.7 s here, so much of the original 2.3 to 8.0 s was a busy host. At 375 branches/s a node, the warm-up costs more than
it gains. It was built for a node at 22,500 branches/s on a disk of its own ([restart.md](restart.md)).

## When to warm up

| Option | Result |
|---|---|
| Each cold read earns some bytes of read-ahead | Not built: by arithmetic, 64 KiB is 1 GB/s for the rack, and 16 KiB slows a busy node's warm-up. |
| Start at a rate of cold reads | Not built: a slow disk never reaches the rate, and gains most. |
| Start at a mean of 8 cold reads in flight | Four nodes were watched in each of two runs. None started under the load in one; on a congested disk one did, and each start congests it further. |
| **The same with 32** | A node at 22,500 branches/s had a normal p99 after 1.6 to 2.5 s, in four crashes, and failed no booking. |

One disk, with the survivors' p99 before the crash and in the worst second, in ms. The 32-core VM had other load throughout, so **these show a direction, not a ratio.**

| Trigger | Runs |
|---|---|
| 1,000 cold reads | 28 and 356; 76 and 774 |
| Depth 8 | 15 and 82; 19 and 81; 29 and 130; 38 and 110; 45 and 582; 55 and 118; 71 and 139; 91 and 1,630 |
| 1,000 cold reads, alternating with the next row | 21 and 406; 96 and 553; 128 and 1,081 |
| Depth 32 | 38 and 104; 115 and 467; 160 and 311 |

The long peak, one to three seconds after the restart, is gone. The second of the crash remains, at 4 to 5 times normal in the quietest runs, which matches the runs without any warm-up above.
Samples of the disk every 100 ms show why. Before the crash it already flushes 99% of the time. The remounts then read 960 MB/s for 0.2 s, and the replays 400 to 600 MB/s for as long.
After that come 25,000 to 41,000 random reads a second beside 22,000 to 29,000 writes, and a flush takes 1 to 3 ms. One run with `--crash kill` gave 20 and 171, so cold reads are not the only cause.

The other rows of the table were run again too, but the host's load average reached 56, and the p99 before the crash up to 12 s. Those runs were discarded as timings, as was one with `--second-crash` on one disk (766 and 1,704).
The three *apart* runs before the load rose gave 33 and 57, 15 and 79 with `--second-crash`, and 134 and 819 with `--silence 3s`.

## A power loss closes no connection

The storm killed processes, so the kernel reset their connections at once. A machine without power is silent, and the client's keepalive takes
6 s to notice. `--silence` freezes the rack first. With 3 s of it the survivors fell from 4,956 bookings/s to 161, and their p99 rose to
2.9 s (one run, on the shared VM). That was the worst fault, and the benchmark could not show it.

| Option | Result |
|---|---|
| A keepalive of 200 ms | Not built: one slow sync would close the connection and fail every request, decisions included. |
| Only keep new transactions away | Not built: those of the first 200 ms would still hold their keys for 6 s. |
| **Roll back and retry after 200 ms without any response** | 4,942 bookings/s or more during the silence, and a p99 of 35 to 37 ms in its first second (three runs, on the idle VM). |

It applies only under `run_with_retries`, where a wrong suspicion is invisible, and once for each transaction, because a large request can
silence its own stream. An external transaction manager has the same problem and must solve it itself. The 200 ms show in the survivors' p99, which
misses its target in that second. The cost of one timer for each call was not measured.

## Silent and restarted nodes

A transaction that waits for one node would keep its locks on the others, and delay transactions that never use that node.

| The node | Transactions that also use other nodes |
|---|---|
| Is down | They fail at once. `run_with_retries` retries them when it has reconnected, and every 0.5 to 1 s until then. |
| Has sent no response for 150 to 200 ms, not even to a probe, or is a group between leaders | Under `run_with_retries` they roll back, and are retried in the same way. Others wait for the connection to fail, which takes 6 s. |
| Has restarted, and has no peers | Under `run_with_retries` with the default lock policy, the first call runs on that node first, and then on the others, where it bypasses the key queues and waits for a lock for at most 50 ms. That costs one more sync. At most two such calls run for each node at first, twice as many every 400 ms, and any number after 3 s. |

The last rule ends after 3 s in which the node was at most twice as slow as the others, and after 60 s at the latest.
docs/performance.md has the figures.
