# Forty machines and more

Nodes have 2-core AMD EPYC VMs and generators 4-core ones, three generators for ten nodes, joined by user-space tunnels with a round trip of 2 ms or more.
[docs/performance.md](../docs/performance.md#forty-nodes) has the commands. Every audit passed.

## Was there a regression?

An earlier run had reached 250,000 bookings/s, against 359,000 for 890b57d on other VMs. Alternating runs of 40 s on the same VMs, with uniform keys:

| Build | Bookings/s |
|---|---|
| 890b57d, with LTO | 346,880, 360,033, 373,815 |
| With [the batched decision log](coordinator-batching.md), without LTO | 304,558, 322,093, 307,118 |

We had suspected the admission queue, but the slowest node never throttled. LTO is worth an eighth of a node's CPU and [jemalloc costs 3 to 5%](removals.md), which together
would cover the 15%. Two builds with LTO were not alternated.

## The goals, at 15fb4cb with LTO

One run each, of 60 s unless stated. Latencies are p50; p99, in ms.

| Load | Bookings/s | Latency | To the commit point | Cold keys' p99 | Failed |
|---|---|---|---|---|---|
| The echo program at 30,000/s; median generator, 10 s | | 7.2; 20 | | | |
| Uniform at 30,000/s | 29,701 | 11.5; 34 | 5.8; 20 | | 0 |
| `fleet.toml` | 29,703 | 11.3; 35 | 5.7; 24 | 33 | 0 |
| `fleet-counters.toml` | 29,700 | 11.8; 46 | 5.9; 32 | 40 | 0 |
| Uniform, interactive, 30 s | 29,697 | 26; 58 | 17; 41 | | 0 |
| `fleet.toml`, interactive | 29,701 | 27; 97 | 17; 85 | 69 | 0 |
| The echo program at 150,000/s, sending every 2 ms | | 15.5; 35 | | | |
| Uniform at 150,000/s | 148,551 | 40; 92 | 20; 58 | | 0 |
| `fleet.toml` at 150,000/s, with a deadline of 1 s | 136,566 | 61; 655 | 34; 623 | 317 | 775,667 |
| Uniform, saturated, 120 s | 329,375 | 71; 942 | 36; 819 | | 0 |
| Uniform rows and skewed counters, saturated | 260,499 | 96; 954 | 49; 827 | | 0 |
| 120 nodes, uniform, saturated | 707,288 | 124; 991 | 63; 758 | | 0 |

- **Saturation is the nodes' CPU.** They were 9 to 21% idle, with 2 to 11% stolen. In profiles of three, the request thread had 32 to 37% of both cores, the tunnel 9 to 11%, the log's
  writer 5 to 6%, and cleaning, compaction and checkpoints 9 to 14%. The slowest node bounds all, at about 360,000/s; the goal of 500,000 needs larger machines. The echo program reached
  1.13 million on earlier VMs.
- **Counters reach 79% of that peak,** against a goal of 90%. Each branch makes four writes instead of three, so 75% is what equal cost for each write gives. That run was not profiled.
- **120 nodes reach 72% of linear,** against 80%. Each generator spreads its requests over three times the streams, so a packet carries fewer: its CPU for a booking rose from 32 to 43 µs.
- **At 150,000/s the hottest key is beyond its bound.** It is offered about 170 updates a second, and commits 38 of a bound of 44. Cold keys have 3.4 times the uniform p99, against a goal of 1.5.
- **Latency** is 1.4 to 1.6 times the echo program's plus two syncs at 30,000/s, and 2.5 times at 150,000/s; the goal is 1.3. From the code, the client's
  [send interval](scale-out.md) adds what a round trip exceeds 10 ms by, which trades latency for the tunnels' CPU.

## Forty groups

8c058d2 without LTO, one member on each of 120 machines, `fleet.toml` at 30,000/s from 12 processes for 100 s. p99 was about 105 ms. Then the 40 machines with the initial leaders lost power at once.

| Event | Longest interval without a commit on a store | p99 is under 200 ms after |
|---|---|---|
| The power loss | 545 ms | 8 s |
| All 40 return 30 s later, and catch up | 420 ms | 10 s |

653 of 3 million bookings failed, the first with `LOCK_CONFLICT`. The hottest key runs at 34 updates a second of a bound of 61, so its backlog drains slowly.

An earlier try put three members on each of 39 machines. They were out of CPU at 10,000 bookings/s, and at 30,000/s committed 14,600 with 2.5 retries each. Even so, no member started more than one election, over two partitions.

## A cold store

`cold-steady-state.toml` at 15fb4cb with LTO, 8 GB of scattered rows under 1 GiB, 256 in flight, 420 s on each of three 8-core VMs with syncs of 0.28 to 0.37 ms:

| Branches/s | p99, ms | Before cleaning; windows of 70 s with it | Worst second |
|---|---|---|---|
| 24,565 | 29 | 27,958; 22,363 to 26,572 | 16,960 |
| 20,956 | 35 | 25,028; 16,176 to 22,379 | 11,801 |
| 24,917 | 30 | 28,018; 23,247 to 25,473 | 16,003 |

Three real power losses at `573f28a`, with 3.5 GB under 432 MiB and 10,000 branches/s from another machine: the node served 111, 85 and 92 ms after its start, with over 5,000 branches in doubt.
The outages lasted 1.3 to 1.6 s. p99 was normal only after 11 to 13 s, because the node then committed 11,000 to 13,000 a second, and so drained its backlog slowly.
