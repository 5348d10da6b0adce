# JTA measurements with the single resource

[A later trace](jta-latency-causes.md) divides the tail into its causes, and has the last table of the targets.

## With the thin channel: `52eeef7a`

Each row is one run on a 32-core AMD EPYC VM with one ext4 disk, syncs of 0.29 to 0.45 ms, JDK 17 and nodes built without LTO, so none is a published figure. Eight JVMs of 32 threads ran four stores at Zipf 0.7, unless noted. Serial is `-XX:+UseSerialGC -Xmn128m`, which PostgreSQL was not run with. The last column is the time for which the VM's cores waited for a busy host, in a run of 55 to 100 s. Every audit passed, the cleaner ran, and no booking was aborted.

| Load | Warm-up; duration, s | Bookings/s | p50; p99, ms | All CPU; JVMs', µs | Host's delay, s |
|---|---|---|---|---|---|
| Nodes, open loop | 10; 60 | 22,000 | 4.8; 827 | 732; 366 | 157 |
| The same, Serial | 20; 60 | 22,000 | 2.4; 10.9 | 766; 335 | 21 |
| Nodes, saturated, four JVMs of 64 threads | 10; 30 | 32,138 | 3.0; 172 | 481; 214 | 2 |
| Groups with TLS, open loop | 10; 60 | 7,500 | 3.3; 12.9 | 1,592; 557 | 11 |
| The same, Serial | 20; 60 | 10,000 | 8.2; 84 | 1,501; 556 | 434 |
| Groups with TLS, saturated | 10; 60 | 15,674 | 5.8; 336 | 1,030; 386 | 53 |

[Shorter runs](java-transport.md#options) on a quiet host had a p99 of 11.0 to 13.4 ms at 10,000/s on groups. With Serial, groups had 13 to 24 ms in each second at 15,000/s until a stall, and nodes 249 ms at 30,000/s.

### The p99 of 379 and 512 ms

It is the JVMs' compilation on a machine with little CPU time to spare. These runs started 22,000 bookings/s on the nodes of `e8805506`, for 25 s after a warm-up of 10 s:

| Channel, collector | Compilation during the 25 s, s | p99 of the first; last second, ms | p99, ms | Host's delay, s |
|---|---|---|---|---|
| grpc-java, G1 | 101 | 819; 3,244 | 3,424 | 103 |
| Own sockets, G1 | 13 | 19; 9 | 15.7 | 36 |
| The same, and the sender writes | 7 | 10; 8 | 10.8 | 11 |
| Own sockets, Serial | 3 | 12; 8 | 8.7 | 3 |
| grpc-java, Serial | 15 | 17; 9 | 13.8 | 3 |

The load takes 20 of the 32 virtual cores, and the hottest rows are about two thirds busy. A JVM that is not yet compiled holds them for longer, the loop falls behind, and the backlog drains slowly. Bookings without a hot row wait in the same backlog. The published runs had committed a quarter of their warm-up's bookings, so they began in that state. Once warm, the same nodes and client had 7 to 10 ms in most seconds, so it is neither a regression nor the concurrency limit. A busy host has the same effect, and these single runs do not separate the two.

G1's young collections took about 10 ms, and Serial's 2 to 3. In the one G1 pause whose phases were read, on a busy host, the parallel workers mostly waited for each other.

### The aborted bookings

`--details` showed `LOCK_CONFLICT` on the hottest row, mostly 0.8 to 2 s into a timeout of 4 s, in the warm-up. Cold JVMs held the row for so long that its schedule of retries exceeded half of the remaining time, and the node then advised giving up. Since `338a24c7`, a writer that has waited for its turn is not given up when it needs another. Runs had aborted up to 25 bookings before, and the six above none.

### The targets, attempts and rooflines

1.1% of the bookings use each store's hottest row. It is locked from the vote's arrival to the commit's: a sync, a round trip and four wake-ups. Queueing for it stays within 10 ms up to roughly two thirds of its capacity.

| Target | Roofline | Attempts | Result |
|---|---|---|---|
| Nodes: 30,000/s at a p99 of 10 ms | Saturation at 32,000/s is a hold time of 2.8 ms. One sync and the wake-ups alone would take 0.6 ms, which permits 150,000/s | [Longer lock queues](lock-queue-depth.md); [one event loop](java-client-cpu.md); [the thin channel](java-transport.md); another collector | Missed: 10.9 ms at 22,000/s, with Serial and a longer warm-up |
| Groups with TLS: 15,000/s at 10 ms | Saturation at 16,000/s is a hold time of 5.7 ms, with twelve logs on one disk. The target needs 4 ms | The same; [no wait for the leader's sync](commit-path.md); [held replies](java-transport.md#holding-replies) | Missed: 5,000/s holds, and 10,000/s has 11 to 13 ms |
| Groups with TLS: 5 times PostgreSQL | The same row | The same | Not run again; 5.1 times below, within the noise. The saturated rate has not risen |
| 500 µs of CPU time on nodes | About 70 µs in the JVM, plus its six writes, and 33 µs for each of three branches | One event loop; the thin channel; fewer request threads | Met at saturation, with 481 µs in one run; 730 to 770 µs at 22,000/s |
| Two phases: 7,000 and 20,000/s | 32 threads and four syncs of 0.35 ms permit 23,000/s; 256 threads are bound by the hottest row, held for three syncs | [Zeros and reserved ranges; three syncs; all commits at once](java-two-phase-cost.md) | Missed: 4,500 and 12,500/s. Not run again with the thin channel |

## Eight JVMs: `24cc62ff` against `4c3e2a5f`

Release builds with fat LTO, made on another machine and each with its own Java client, alternated three times on an otherwise idle 32-core AMD EPYC VM with one ext4 disk and JDK 17. Eight JVMs of 32 threads, or 16 for PostgreSQL, ran Narayana against four stores at Zipf 0.7, for 60 s after 10 s of warm-up. Each round had its own seed, and each run new data. PostgreSQL ran under the benchmark of `24cc62ff`. Every audit passed, and no open loop missed a booking.

| Load | Build | Bookings/s | p50, ms | p99, ms | All CPU per booking, µs | JVMs' | Aborted | Cleaned segments | Sync, µs |
|---|---|---|---|---|---|---|---|---|---|
| Groups with TLS, saturated | `24cc62ff` | 13,811, 14,432, 14,091 | 6.5, 6.1, 6.3 | 406, 391, 434 | 1,303, 1,201, 1,230 | 577, 528, 543 | 3, 7, 4 | 659, 646, 621 in 34 s | 353, 301, 285 |
| | `4c3e2a5f` | 16,499, 15,916, 16,691 | 5.3, 5.6, 5.1 | 317, 342, 328 | 1,096, 1,173, 1,033 | 467, 520, 435 | 5, 0, 12 | 1,159, 1,116, 1,167 | 395, 321, 295 |
| The same, open loop | `24cc62ff` | 5,000 | 4.6, 4.4, 4.5 | 14.8, 14.0, 17.3 | 2,341, 2,225, 2,337 | 864, 779, 857 | 11, 0, 13 | 315, 322, 327 in 34 s | 295, 297, 311 |
| | `4c3e2a5f` | 5,000 | 3.0, 3.4, 3.2 | 7.1, 8.7, 7.4 | 2,430, 2,570, 2,520 | 827, 929, 893 | 2, 0, 9 | 536, 500, 516 | 313, 273, 305 |
| PostgreSQL, two standbys, `ANY 1`, TLS, saturated | 18.6 | 3,165, 3,418, 3,239 | 25.9, 24.2, 26.2 | 373, 408, 397 | 5,650, 5,216, 5,496 | 1,629, 1,305, 1,435 | 18, 90, 45 | | 327, 295, 411 |
| Nodes, open loop | `4c3e2a5f` | 22,000 | 2.9, 2.9 | 512, 379 | 947, 932 | 478, 467 | 0, 4 | 1,462, 1,471 | 285, 293 |

Aborted bookings include the warm-up's, and the sync is the median before the load. The older benchmark does not count cleaned segments, so two calls of `xalog status` did, in the runs of both builds. The machine's time ended before the third run on nodes.

The median saturated rate rose by 17%, with 1.04 attempts for each booking instead of 1.08. At 5,000/s the p99 halved, and a booking took 8% more CPU time.

| Target | Result |
|---|---|
| Groups with TLS: 5 times PostgreSQL's rate | Met in two rounds of three: 5.2, 4.7 and 5.2 times, and 5.1 between the medians. That margin is within the noise |
| Groups with TLS: 15,000/s at a p99 of 10 ms | Missed: 5,000/s, the only rate in these runs |
| Nodes: 30,000/s at a p99 of 10 ms | Missed, at 22,000/s too |

**The wrong guess was the nodes' rate.** It came from [short runs of four JVMs](lock-queue-depth.md#result), with a p99 of 10 to 11 ms at 24,000/s. Here the warm-up committed only about 55,000 of its 220,000 bookings, so eight JVMs were probably still compiling, and fell behind in the measurement's first seconds. [Later runs](#the-p99-of-379-and-512-ms) recorded each second's latency.

## Four JVMs: `0d4ad8fc` against `c64bbc36`

### Method

Release builds of `c64bbc36`, with the Java client of `22354205`, and of the released `0d4ad8fc` alternated three times on an otherwise idle 32-core AMD EPYC VM, with one ext4 disk, syncs of 0.25 to 0.46 ms, and JDK 17. Four JVMs ran Narayana against four stores at Zipf 0.7, for 60 s after 10 s of warm-up, with a new seed for each run. Every audit passed. The benchmark does not report whether the cleaner ran. With the single resource, the client library coordinates the stores.

| Load | Bookings/s | p50, ms | p99, ms | All CPU per booking, µs | JVMs' |
|---|---|---|---|---|---|
| `0d4ad8fc`, two phases, nodes, saturated | 12,831, 13,093, 13,577 | 11.2, 11.1, 10.8 | 281, 297, 287 | 1,240, 1,201, 1,174 | 837, 811, 793 |
| Single resource, nodes, saturated | 33,635, 31,049, 31,443 | 2.5, 2.7, 2.7 | 165, 180, 176 | 488, 517, 513 | 248, 265, 263 |
| The same, open loop | 15,000 | 1.8, 2.0, 2.1 | 7.5, 9.3, 11.6 | 772, 806, 796 | 343, 370, 370 |
| Single resource, groups with TLS, saturated | 15,366, 16,223, 15,489 | 5.9, 5.5, 5.8 | 371, 350, 371 | 974, 875, 921 | 359, 313, 336 |
| The same, open loop | 3,000 | 3.7, 4.0, 3.7 | 10.0, 10.3, 9.5 | 2,695, 2,768, 2,698 | 704, 760, 719 |
| PostgreSQL 18.6, two standbys, `ANY 1`, TLS, saturated | 3,171, 3,510, 3,441 | 24.4, 24.2, 24.6 | 442, 358, 391 | 5,334, 5,123, 5,178 | 1,210, 1,170, 1,188 |

A JVM had 64 threads for xalog, and 32 for PostgreSQL. PostgreSQL aborted 22, 24 and 26 bookings, and xalog none.

### Trials that chose the settings

Each ran once, for 6 or 7 s. PostgreSQL's overlapped the compilation of the nodes.

| PostgreSQL's manager log | Threads | Bookings/s | p99, ms |
|---|---|---|---|
| Narayana's journal | 16, 32, 64 | 2,527, 2,546, 2,282 | 64, 422, 1,294 |
| The same with `asyncPrepare` and `asyncCommit` | 32 | 2,086 | 569 |
| xalog's decision log | 32 | 2,275 | 442 |
| Narayana's files | 32 | 1,356 | 1,057 |

The rate chose 32 threads. 16 had nearly that rate at a much lower p99, so the saturated p99s do not compare the two systems.

Nodes had a p99 of 9.9 ms at 15,000/s, and [16 ms or more at 20,000/s](java-client-cpu.md). Groups with TLS had 23.6 ms and two aborted bookings at 8,000/s, and 15.2 ms at 5,000/s.

### Against the targets

| Target | Result |
|---|---|
| Nodes: 30,000/s at a p99 of 10 ms | Missed: 15,000/s, in two runs of three |
| Groups with TLS: 15,000/s at a p99 of 10 ms | Missed: about 3,000/s |
| Groups with TLS: 5 times PostgreSQL's rate | Missed: 4.8, 4.6 and 4.5 times |
| 500 µs of CPU time on nodes | 488 to 517 µs at saturation, and more at lower rates |
| Two phases | Not in these runs; [separate ones](java-two-phase-cost.md) measured it |

All twelve members, or PostgreSQL servers, shared one disk, which no deployment would do.
