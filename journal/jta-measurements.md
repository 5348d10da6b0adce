# JTA measurements with the single resource

## Method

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

## Trials that chose the settings

Each ran once, for 6 or 7 s. PostgreSQL's overlapped the compilation of the nodes.

| PostgreSQL's manager log | Threads | Bookings/s | p99, ms |
|---|---|---|---|
| Narayana's journal | 16, 32, 64 | 2,527, 2,546, 2,282 | 64, 422, 1,294 |
| The same with `asyncPrepare` and `asyncCommit` | 32 | 2,086 | 569 |
| xalog's decision log | 32 | 2,275 | 442 |
| Narayana's files | 32 | 1,356 | 1,057 |

The rate chose 32 threads. 16 had nearly that rate at a much lower p99, so the saturated p99s do not compare the two systems.

Nodes had a p99 of 9.9 ms at 15,000/s, and [16 ms or more at 20,000/s](java-client-cpu.md). Groups with TLS had 23.6 ms and two aborted bookings at 8,000/s, and 15.2 ms at 5,000/s.

## Against the targets

| Target | Result |
|---|---|
| Nodes: 30,000/s at a p99 of 10 ms | Missed: 15,000/s, in two runs of three |
| Groups with TLS: 15,000/s at a p99 of 10 ms | Missed: about 3,000/s |
| Groups with TLS: 5 times PostgreSQL's rate | Missed: 4.8, 4.6 and 4.5 times |
| 500 µs of CPU time on nodes | 488 to 517 µs at saturation, and more at lower rates |
| Two phases | Not in these runs; [separate ones](java-two-phase-cost.md) measured it |

All twelve members, or PostgreSQL servers, shared one disk, which no deployment would do.
