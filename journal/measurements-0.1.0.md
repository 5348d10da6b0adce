# Runs of release 0.1.0 and earlier builds

The single runs and the goals behind [docs/performance.md](../docs/performance.md) and [docs/testing.md](../docs/testing.md). "Current" means release 0.1.0.

## Throughput and latency of one node

Every figure is for committed, fully durable branches, with checkpoints and cleaning running and the audit passing.

The goal is 10 times the fastest peer, or about 240,000 branches/s, at p99 of 10 ms for 60 s. **It is met in one run of three.** A node sustains 217,000 to 254,000
branches/s at p99 of 9.3 to 10.5 ms, which is 6.8 to 10.4 times RocksDB's best within 10 ms. Its peak of 274,000 to 350,000 is 7.7 to 12.7 times RocksDB's.

### Against RocksDB

```sh
xalog bench --workload workloads/single-node.toml --node-cpus 0-7 --generator-cpus 8-30 --cache-size 8GiB \
    --coordinators 6 --concurrency 1024 --warm-up 7s --duration 60s
benchmarks/peers/run rocksdb --clients 128,256,512 --seconds 3
```

The server has 8 cores and a cache of 8 GiB. A branch updates two rows and inserts one, and is prepared and then committed. xalog's figures also include the
coordinator's sync, and the network; [the peer comparison](../benchmarks/peers/README.md) lists the differences. The machine is a 32-core AMD EPYC VM with one ext4 virtual disk, where an
append and sync took 0.18 to 0.38 ms. Its host has other tenants, whose load can move a 60 s figure between 170,000 and 280,000. The two alternated on it, three times. RocksDB's second run is write-prepared, and the others write-committed.

| Clients | xalog: branches/s (p99 in ms) | RocksDB, embedded |
|---|---|---|
| 128 | 51,362 (5.9), 62,140 (4.6), 58,838 (4.2) | 24,346 (7.6), 27,654 (8.3), 27,118 (6.5) |
| 512 | 76,834 (14.9), 169,547 (5.4), 178,438 (5.3) | 27,633 (26), 30,251 (38), 22,760 (33) |
| **1,024, for 60 s** | **254,075 (9.3), 224,165 (10.1), 216,768 (10.5)** | |
| 3,072 | 288,106 (20), 274,184 (26), 350,263 (14) | |
| Best within 10 ms | | 24,346, 33,086, 27,118 |
| Peak | | 30,331, 35,407, 27,638 |
| CPU per branch at the peak | 21, 22, 18 µs | 167, 162, 187 µs |

xalog's other runs last 3 to 4 s. It had 4 coordinators for 128 clients, 6 for 512 and 8 for 3,072. In the 60 s runs, p99.9 is 37 to 51 ms and the worst latency 200 to 541 ms,
probably because the node [throttles](../docs/architecture.md#checkpoints-and-restart) when the cleaner falls behind.

![p50 and p99 against branches a second, for xalog and RocksDB](single-node.svg)

### The SQL peers

One run of 3 s each, on the same kind of machine but not beside the runs above. RocksDB peaked at 18,000 to 25,000 there.

| Branches/s (p99 in ms) | One client | Near p99 of 10 ms | Peak | CPU per branch at the peak |
|---|---|---|---|---|
| PostgreSQL | 977 | 12,374 (9.4) | 12,374 (9.4) | 505 µs |
| MariaDB, on a busy host | 361 | 10,104 (10.2) | 14,654 (104) | 491 µs |
| MySQL, on a busy host | 663 | 4,336 (13.5) | 8,013 (19) | 850 µs |

### Roofline

| Limit | Measured | Bound |
|---|---|---|
| 8 cores | 18 to 22 µs a branch | 360,000 to 440,000 branches/s |
| The disk's bandwidth, from `fio` | 1,333 MiB/s for synced writes of 512 KiB | At 3.2 KB a branch, with cleaning, the index and the decision logs, 440,000 branches/s |
| Three serial syncs | [The roofline program](#the-roofline) at 240,000/s, with 8 coordinators and `--fill-rate 280`, one run on another machine of this kind | p50 of 3.5 ms, p99 of 5.2 ms |

**At p99 of 10 ms the bottleneck is the wait for syncs.** xalog's p50 of 3.7 to 4.4 ms is near the roofline program's, but its p99 is about twice as long. The node's cores are 60% busy, and a branch waits for about
three cycles of the node's log and for one decision. A cycle lengthens when its sync queues behind background writes or the writer waits for a core; [the journal](log-writes.md#background-writes-beside-a-busy-log) has the traces.
The peak keeps 76 to 79% of the cores busy.

## Many nodes on one machine

| Goal | Measured | The roofline program | |
|---|---|---|---|
| `fleet.toml`, 30,000 bookings/s at p99 of 10 ms | p99 19, 18 and 16 ms | 10.6, 9.0 and 10.8 ms | **Missed** |
| The same, interactive, at p99 of 15 ms | p99 57, 33 and 64 ms | 19, 14 and 18 ms | **Missed** |
| Uniform keys, 120,000 bookings/s | 173,000, 168,000 and 168,000, for 14 s | | Met |
| One client within 1.3 times its syncs and round trips | 1.03 to 1.42 times, median 1.24 | | Met in five of six runs |
| 200 nodes at 1.5 times the CPU per booking of 40 | 0.4 to 0.5 times | | Met |

The machine is a 32-core AMD EPYC VM with one virtual disk and ext4 without a journal, where an append and sync took 200 to 310 µs. Each table lists its runs in order, and xalog and the roofline program alternated.
The host has other tenants; while it is busy, the one-shot p99 is 27 to 36 ms. Every audit passed and no booking failed. [An earlier section](#throughput-and-latency-of-one-node) has one node at saturation.

With 16 or more nodes, `xalog bench` gives each `--sync-poll-interval 150us`. That lowers p50 by a fifth on this disk, for up to 40% more node CPU.

CPU 31 takes the disk's interrupts. `xalog bench` leaves it idle by default, and the roofline program ran under `taskset -c 0-30`.

### The roofline

`examples/roofline.rs`, last in 4f113357, makes the syncs and round trips of a workload and queues for its hot keys. It has no values, index, gRPC or checkpoints.
Its flags add a database's costs one at a time.

```sh
cargo run --release -p xalog-harness --example roofline -- --workload workloads/fleet.toml --directory . \
    --rate 30000 --coordinators 6 --sync-poll-interval-us 150 --seconds 17
```

| 30,000 bookings/s | p50, ms | p99, ms |
|---|---|---|
| Syncs and round trips only | 6.6, 6.0, 6.8 | 10.6, 9.0, 10.8 |
| Plus a database's CPU time and zero fill, for 8 s: `--separate-inodes --node-cpu-us 25 --coordinator-cpu-us 15 --fill-rate 4.4` | 10.0, 7.5, 7.9 | 17.7, 12.0, 12.5 |
| **xalog** | 8.3, 8.6, 8.3 | 19.1, 17.7, 16.3 |
| The first row with `--mode interactive`, for 5 s | 11.0, 9.0, 10.8 | 18.6, 14.0, 17.9 |

The disk has one queue and one interrupt, and completes about 25,000 syncs a second. Forty nodes and six coordinators therefore each get one sync in about 1.8 ms, at any rate that keeps them busy, and a
booking waits for four to five such cycles.

So both goals are at the bound of a program that stores nothing. **xalog takes 1.2 to 1.4 times that bound at p50, and 1.5 to 2.0 times at p99.** CPU time and zero fill account for most of the gap at p50, and for part of it at p99.
The roofline program has no checkpoints or compaction. [shared-disk.md](shared-disk.md) has the traces.

### Forty nodes at 30,000 bookings/s

```sh
xalog bench --workload workloads/fleet.toml --rate 30000 --duration 17s --warm-up 1s
```

| | p50, ms | p99, ms | CPU per booking: nodes + generator, µs |
|---|---|---|---|
| One-shot, 17 s | 8.3, 8.6, 8.3 | 19, 18, 16 | 399 + 169, 395 + 171, 395 + 172 |
| `--mode interactive`, 5 s | 18, 14, 16 | 57, 33, 64 | 436 + 244, 439 + 240, 449 + 250 |
| Those of its bookings that touch no hot key | | 53, 31, 56 | |

Every run includes checkpoints, but ends before cleaning starts, after about 25 s. The figures for a busy host above are from runs of 10 to 48 s, with slightly earlier builds.
An interactive booking holds its locks for two more cycles, so keys queue when the disk slows down.

| Median of each stage in the third run, ms | Start | Prepare | Decision | Commit |
|---|---|---|---|---|
| xalog | 0.1 | 3.1 | 1.8 | 3.2 |
| The roofline | 0.1 | 2.4 | 1.8 | 2.5 |

Ext4 without a journal writes the file's inode in about a third of these syncs, which costs a quarter of the latency. `lazytime` does not prevent that, and ext4 with a journal does not do it.
`--sync-interval` keeps fewer nodes in the disk's queue, but gains nothing here beside the polling. It is for [disks with an IOPS cap](#slow-syncs).

### Latency against throughput

![p50 and p99 against bookings a second, for xalog and the roofline program](fleet.svg)

The dots are runs of `fleet.toml` with default flags, and the lines join their medians. The runs at 10,000 and 45,000 bookings/s took 3 s.
`scripts/plot` draws such a plot from any reports, one series for each file. It needs matplotlib.

```sh
for rate in 10000 30000 45000; do xalog bench --workload workloads/fleet.toml --rate $rate --json; done > xalog.jsonl
scripts/plot xalog.jsonl --target-ms 10 > fleet.svg
```

### Saturation

```sh
xalog bench --workload workloads/fleet-uniform.toml --concurrency 16384 --duration 14s --warm-up 1s
```

| Bookings/s | Slowest second | CPU per booking: nodes + generator, µs | Written, MB/s |
|---|---|---|---|
| 173,315, 167,614, 167,903 | 148,000, 127,000, 136,000 | 121 + 29, 124 + 30, 122 + 29 | 1,537, 1,480, 1,482 |

That is the disk's 1.3 to 1.6 GB/s of large writes. A booking writes about 9 KB: half is log, and the rest is zero fill or cleaner output.
Expect less from a longer run on such a VM: in three of four trial runs of 24 to 28 s, throughput fell to half or less after 13 to 22 s.

### One client

```sh
xalog bench --workload workloads/single-node.toml --concurrency 1 --duration 1s --warm-up 1s
cargo run --release -p xalog-harness --example roofline -- --workload workloads/single-node.toml --directory . --seconds 1
```

| Six alternating runs | p50, ms |
|---|---|
| xalog | 1.00, 0.93, 0.86, 1.02, 1.00, 1.06 |
| The roofline: three syncs and two round trips | 0.78, 0.80, 0.84, 0.86, 0.78, 0.74 |
| Ratio | 1.28, 1.16, 1.03, 1.19, 1.28, 1.42 |

xalog adds about 0.2 ms, which is CPU time on cores that have just been idle. The ratio is therefore higher on a faster disk: it was 1.4 to 1.6 on a VM whose roofline took 0.5 to 0.6 ms.

### 200 nodes

```sh
xalog bench --workload workloads/many-nodes.toml --rate 30000 --coordinators 10 --duration 3s --warm-up 1s
```

The host was busy during the second and third runs, with syncs of up to 1.1 ms.

| 150 bookings/s for each node | Node CPU per booking, µs | Generator CPU, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| 40 nodes, 2 coordinators | 1,105, 1,207, 1,209 | 266, 217, 230 | 4.5, 31, 14 | 7.0, 79, 86 |
| 200 nodes, 10 coordinators | 564, 478, 438 | 147, 132, 119 | 194, 844, 360 | 510, 2,458, 877 |

200 nodes cost less because they wait longer for the one disk, and so batch more.

## Nodes on separate machines

Forty nodes reach 284,000 to 322,000 bookings/s at p99 of 490 to 680 ms. At 200,000/s they lose only a dead node's share, and catch up after its restart.

| Goal | Result |
|---|---|
| p99 of 10 ms | **Not met, and not possible on this network.** An echo program has a p99 of 13 to 15 ms when almost idle. |
| 300,000 bookings/s, at any latency | Met in two of three runs. The network carries about 880,000; the limit is [CPU](#the-bottleneck). |
| 90% of linear from 10 nodes to 40 | **Not met:** 74 to 84%. The echo program has 36%. |

The audit passed in every run.

### Set-up

Each node has a 2-core AMD EPYC VM with 8 GiB and its own ext4 virtual disk, where a sync takes 0.3 to 0.5 ms on a quiet host. The generators are 4-core VMs of
the same kind, whose syncs took 1.1 to 1.7 ms before the runs at peak. Traffic goes through user-space tunnels that use the machines' own cores. The hosts have other tenants, and speeds vary between machines and runs.

```sh
# On each node
xalog serve --data-directory data --listen 0.0.0.0:7420 --allow-insecure --threads 1 --cache-size 2GiB
# On each of 12 generators
xalog bench --workload workloads/fleet-uniform.toml --endpoints "$ENDPOINTS" --coordinators 1 \
    --concurrency 3584 --warm-up 2s --duration 6s --group run-1 --group-size 12
```

Each run starts with new stores, and ends before they need cleaning. Rates are totals, of which one percent is rolled back on purpose. "In flight" is for each generator.
A † marks figures from other VMs of these kinds, with 8-core generators and a coordinator that had no [window](../docs/coordinator.md#contention-and-overload) or [send interval](../docs/rust-client.md).
A ‡ marks figures from other VMs of these kinds, with a node and a coordinator that took more CPU time.

### Uniform keys at peak

| Nodes | Generators | In flight | Bookings/s | p50, ms | p99, ms | Echo, thousands of bookings/s ‡ |
|---|---|---|---|---|---|---|
| 40 | 12 | 3,584 | 283,619; 319,581; 321,850 | 86 to 91 | 680; 498; 489 | 832; 889; 909 |
| 40 | 12 | 2,560 | 264,671 | 72 | 586 | |
| 10 | 3 | 3,584 | 97,182; 84,969; 89,483; 109,838 | 69 to 90 | 395; 391; 453; 254 | 567; 655; 604; 639 |

The four 10-node runs used the four quarters of the same machines at the same time. No booking failed. xalog reaches about 35% of the echo program's rate on 40 nodes, and 15% on 10.

#### The network's roofline

`benchmarks/echo`, last in 4f113357, sends a booking's messages without a database, gRPC or a sync: a prepare of 560 bytes to each of 2 to 4 nodes, then an 80-byte
commit. Its runs last 2 s after a warm-up. With 40 nodes its limit is the generators' tunnels, whose cost is mostly for each packet.

```sh
g++ -std=c++20 -O2 -pthread benchmarks/echo/echo.cc -o echo
./echo serve 7420                            # on each node
./echo drive 7420 1 2560 0 560 0 2 $HOSTS    # on each generator, at the same time; add up the results
```

| Open loop, 40 nodes, 1,400-byte prepares † | p50, ms | p99, ms |
|---|---|---|
| 1,200/s | 5.5, 5.6, 5.5 | 15, 13, 15 |
| 30,000/s | 6.4, 7.2, 6.5 | 24, 27, 22 |
| 300,000/s | 36, 35, 36 | 133, 151, 150 |

#### The bottleneck

- **The nodes use 1.5 to 1.7 of their 2 cores,** tunnel and kernel included. One of them also lost up to 0.4 cores to its host.
- **Each generator process uses 0.85 to 0.9 cores,** nearly all in its coordinator's one thread: 33 to 36 µs a booking.
- **More coordinators do not help,** because each has its own stream to each node, and the tunnels pay for each packet. Two on each generator were a quarter slower in one run ‡.
- **The slowest node sets the rate of a closed loop,** because every coordinator uses every node. That probably explains the 10-node runs' range. Forty nodes reach 83 to 95% of four times the slowest ten.

On a network like this, use the fewest coordinators that carry the load, and give the nodes CPU to spare.

### `fleet.toml`

One run ‡ of 4 s at 30,000/s from 12 generators committed 29,715 bookings/s, with a p50 of 12.7 ms and a p99 of 45 ms. No booking failed.

### A node fails

One open-loop run ‡ at 200,000 bookings/s, 74% of its peak (`--rate 16666` on each generator). One node was killed, its page cache was dropped, and it was started 5 s later.
It recovered in 84 ms, with 388 branches in doubt.

| | Before | While it is down | Afterwards |
|---|---|---|---|
| Thousands of bookings in each second | 200 196 197 | 186 182 185 182 183 | 143 225 203 204 213 211 211 212 228 198 |

Throughput falls by the 7.5% of bookings that need the dead node. Those wait for up to 8.8 s, and their backlog is gone 9 s after the restart, when p99 is back at 138 ms. Three of 3.6 million bookings were
reported as failed; the first was a planned rollback that was left to recovery.

### Overload

A backlog [waits in the coordinator](../docs/coordinator.md#contention-and-overload), and drains at the capacity minus the offered rate. These runs are on one 32-core AMD EPYC VM, beside other work and with one shared disk.

| Open loop | Thousands of bookings in each second | p99 back under 100 ms |
|---|---|---|
| 10 nodes at 15,000/s, one of them stopped from second 1 to 3 | 14 11 10 14 24 15 15 15 15 | 2 s after it resumes |
| | 14 11 11 13 25 15 15 15 15 | 2 s |
| | 14 11 10 10 21 23 15 15 15 | 3 s |

The workload is `fleet-uniform.toml` with 100,000 rows a node and one coordinator.

A backlog stays, or drains slowly, in three cases:

| The bottleneck | Effect | Remedy |
|---|---|---|
| The coordinator's own thread | Waiting transactions leave the CPU's cache. With 26,000 of them, a saturated thread ran at 65% and 93% of its rate with 1,024, in two pairs of runs. | Run each coordinator below 60% of its peak rate, or limit the transactions in flight. |
| A node's disk reads | Decisions overtake them, so the window does not close, and the backlog holds locks on the node. Two runs with a dropped page cache committed 17,655 and 22,656 of 35,000/s, with 38,663 and 18,660 retries. | Limit the transactions in flight. |
| A hot key | Its backlog drains at 1 / (hold time) minus its rate. `fleet.toml` at 30,000/s needs holds under 30 ms, which a busy shared disk can exceed. | Faster syncs; see [hot keys](#hot-keys). |

### Slow syncs

Every node's disk was capped at 500 operations a second. One run of 5 s each †:

| Load | `--sync-interval` | Bookings/s | p50, ms | p99, ms | Mean sync, ms |
|---|---|---|---|---|---|
| 30,000/s | none | 29,755 | 144 | 268 | 4.7 |
| 30,000/s | `10ms` | 29,663 | 25 | 50 | 0.7 |
| 10 generators, 3,072 in flight | none | 126,636 | 229 | 469 | 6.6 |

The cap causes the high latency. A loop of `pwrite` and `fdatasync` on the same disks makes 248 syncs a second: most take 0.2 to 0.4 ms, and ten a second take 50 to 99 ms.
So a node that syncs at will uses up each 100 ms period's operations at once, and then stalls. **On a disk with an IOPS cap, set `--sync-interval` so that the node stays below it.**

## Hot keys and other workloads

Two goals are measured here, and **neither is fully met**:

- The hottest key should reach 80% of 1 / (minimum lock hold time). It reaches 52 to 60% of the bound of an idle cluster, and over 95% of the bound
  under its own load. On one shared disk [the idle bound is out of reach](#the-bottleneck): a program without a database is no faster. Goodput holds under overload, nothing starves, and other keys keep their p99.
- Any workload should hold p99 of 25 ms at 750 bookings/s per node. On a quiet host, eleven of twelve do in all three runs; on a busy host, three do. [Long scans](#long-scans) do only on
  a quiet host, and only until updates have scattered the rows.

[coordinator.md](../docs/coordinator.md#contention-and-overload) describes how transactions are scheduled, and [testing.md](../docs/testing.md#xalog-harness-bench) the files and the report.
Unless noted, all nodes and the generator share an otherwise idle 32-core AMD EPYC VM with one ext4 virtual disk, where an append and sync takes 0.18
to 0.38 ms on a quiet host, and up to 0.9 ms on a busy one. Each row covers three runs of 2 to 5 s; a lone figure is typical of the three. Every audit passed, and no booking failed.

### Hot keys

```sh
xalog bench --workload workloads/hot-keys.toml --concurrency 1024 --duration 3s --warm-up 1s
```

A key is held for the vote's sync, the decision's sync and one round trip. The benchmark measures that time with a transaction on a key of its own,
on the idle cluster and during the run. The host was busy during the first run of each row, and the second of the first row.

| In flight | Bookings/s | Hottest key, updates/s | Of the idle bound | Of the loaded bound | p99, ms | Worst, ms | p99 on other keys, ms |
|---|---|---|---|---|---|---|---|
| 128 | 6,668; 6,635; 9,418 | 366; 366; 504 | 46; 40; 53% | 94; 80; 93% | 179; 175; 120 | 352 | 14; 17; 5.5 |
| 1,024 | 5,065; 9,658; 10,288 | 285; 525; 563 | 52; 58; 60% | 119; 97; 98% | 1,999; 782; 660 | 2,294 | 21; 4.7; 4.1 |
| 4,096 | 3,068; 9,317; 9,675 | 187; 507; 543 | 23; 59; 60% | 102; 94; 100% | 4,293; 2,261; 2,392 | 4,391 | 24; 4.9; 4.9 |
| `one-key.toml`, 16 | 234; 996; 982 | 234; 995; 982 | 37; 86; 78% | 90; 94; 95% | 170; 27; 29 | 179 | |

Bookings on a hot key wait their turn, so their latency grows with the queue, and the worst is close to p99. The same workload without hot keys, at
7,000 bookings/s, has a p99 of 10 to 18 ms.

#### The bottleneck

On a quiet host the hold time is 1.1 ms on the idle cluster, and 1.8 ms under load. Only one booking in 19 updates a given hottest key, so the others
keep all nine logs syncing on the one disk. Each sync is then slower, and a request first waits for the one in progress. `one-key.toml` has no such
other load.

The roofline program makes the same syncs and messages without a database:

```sh
cargo run --release -p xalog-harness --example roofline -- --workload workloads/hot-keys.toml --directory . --rate 12000 --coordinators 1 --seconds 1.5
```

It finishes the 24,000 bookings, warm-up included, at about 3,600, 8,000 and 9,400 a second, estimated from the worst latency. xalog's rate at 1,024 in flight is higher than that in each round.
The idle bound assumes that the other 18 bookings in 19 slow no sync. Reaching it needs a disk for each log, or a key that passes on before its decision is durable.

#### Several processes

The key queues cover one process. Three generators with 256 bookings in flight each, on four nodes, kept the hottest key at 263 to 310 updates/s: 63
to 70% of the loaded bound. Other keys had a p99 of 12 to 13 ms. That was on an 8-core VM with a busy host, whose cores were kept from halting.

### Other workloads

```sh
xalog bench --workload workloads/mixed.toml --rate 6000 --warm-up 1s --duration 3s --node-cpus 0-22 --generator-cpus 23-30
```

Each has eight nodes. Bursts add to the rate, and planned rollbacks are not counted. The two with `bursts` in their names run for 5 and 10 s, and `all-nodes.toml` for 6 s,
which includes a periodic `Recover` scan. `long-scans.toml` warms up for 3 s. The last four were written after the
scheduling was built.

The command leaves out CPU 31, which takes the disk's interrupts. A request thread that runs there stalls for 10 to 20 ms, and `mixed.toml` then has a p99 of 38 to 399 ms.

| Workload | Bookings/s | p50, ms | p99, ms | p99 on a busy host, ms |
|---|---|---|---|---|
| `read-mostly.toml` | 5,950 | 2.4 to 3.0 | 10.5; 9.3; 7.6 | 149; 1,376; 7.5 |
| `large-values.toml` | 5,950 | 4.2 to 6.0 | 15; 10; 13 | 27; 35; 13 |
| `all-nodes.toml` † | 4,200 | 4.6 to 5.2 | 24.7; 11; 13 | 436; 241; 28 |
| `skewed-bursts.toml` | 8,320 | 4.0 to 4.4 | 8.6; 11; 9.0 | 41; 35; 122 |
| `sixfold-bursts.toml` | 11,880 | 5.3 to 5.5 | 17; 13; 16 | 18; 12; 43 |
| `many-operations.toml` | 5,930 | 5.6 to 5.9 | 11; 14; 11 | 15; 30; 68 |
| `mixed.toml` | 5,710 | 4.7 to 4.9 | 8.3; 8.1; 8.1 | 13; 12; 19 |
| `long-scans.toml` † | 5,720 to 5,940 | 5.7 to 9.0 | 12; **212**; 21 | 395; 58; 348 |
| `small-table.toml` | 5,940 | 3.0 to 3.3 | 5.5; 5.9; 6.2 | 5.6; 6.2; 5.5 |
| `work-queue.toml` | 5,950 | 3.4 to 3.5 | 5.6; 5.5; 5.5 | 5.5; 11; 16 |
| `short-scans.toml` | 5,940 | 4.5 to 4.7 | 11; 9.7; 9.3 | 155; 21; 27 |
| `validation.toml` | 7,180 | 4.4 to 5.3 | 8.3; 11; 10 | 651; 16; 41 |

The last column is from the current code; in one sample then, the VM waited for its host 13% of the time. The others are from earlier builds on a quiet host, so **the two do not show whether the code or the host makes the difference**.
† With thin link-time optimization, and with other load on the machine in some runs.

#### Long scans

A booking of `long-scans.toml` returns 1,200 rows, so the target is 7.2 million rows and 3 GB a second. Its cost depends on where the values are in the
log. Rows that were written together share a read. A row that was updated later comes from the value cache, or takes a system call of its own.

```sh
xalog bench --workload workloads/long-scans.toml --concurrency 96 --coordinators 8 --duration 3s --node-cpus 0-22 --generator-cpus 23-30
```

| Rows, one run each † | Bookings/s | Node CPU for a booking, ms | Generator CPU, ms |
|---|---|---|---|
| As loaded | 8,594 | 2.1 | 0.7 |
| 96% updated since, `--cache-size 1GiB` | 3,873, with a busy disk | 2.8 | 1.1 |
| 96% updated since, default cache | 4,102 | 4.6 | 1.1 |

The last two rows are from a client that still copied each row.

- **Scattered rows miss the target.** The default value cache holds half of a node's 106 MB, and each miss costs about 3 µs. 6,000 bookings a second
  would need 28 cores for the nodes. At that rate the workload's own updates scatter half of the rows in 40 s.
- **Range locks bound the bookings in flight, at about 100.** Two bookings share 9/8 nodes on average. On each, one's 2 updates meet the other's 400
  locked rows of 250,000, or the reverse: 9/8 × 2 × 2 × 400 / 250,000 is a conflict for 0.72% of all pairs. So a booking meets 0.7 conflicts with 100 in flight.
  Throughput was highest at 96, and 26 to 29% lower at 160 and 300. The bound is about 100 / latency, or 16,000 a second at 6 ms; CPU is reached first.
- **Goodput holds under overload only through the [admission limit](../docs/coordinator.md#contention-and-overload).** With 2,000 in flight, eight coordinators commit 6,400 to 6,700 bookings a second †.

These workloads have not been measured with the current code on separate machines. There a round trip of 3 to 7 ms gave even an almost idle cluster a
p99 of 31 ms; see [separate machines](#nodes-on-separate-machines).

## Storage benchmarks

`xalog bench-storage SCENARIO` measures one node. Each scenario starts its own node in a temporary
directory, checks every answer, ends with the [audit](../docs/testing.md#the-audit) of every row, and exits
non-zero instead of reporting a wrong run. Its first result names the CPU and the sync latency.

`--directory` chooses the disk, and `--json` prints one line for each result. `--cache-size`,
`--segment-size`, `--node-cpus` and `--node-memory-limit` apply to the node. The defaults are the full
scale; `xalog bench-storage SCENARIO --help` lists the flags that make a run smaller.

### Hardware

The figures are from 8-core AMD EPYC VMs with 32 GiB and one ext4 virtual disk, where an append and sync took 0.2 to 0.5 ms.
The node and its load generator share the 8 cores, and the hosts have other tenants. A range covers separate machines.

The disk does 16,000 random reads a second from one thread, and 47,000 to 97,000 at depths of 64 to 256, varying with the host's load.
A power loss needs a loop device with direct I/O on top of it. `--no-power-loss` uses SIGKILL instead, and a cold cache on the disk itself.

### Restart

The load is 22,500 branches/s, with 5,000 prepared. The targets are 0.3 s, and 1 s at saturation and at 2 TB.

| Scenario | Crashes | Restart, ms | Read, MiB | p99 is normal after |
|---|---|---|---|---|
| `restart` (400 MB) | 15 on 3 machines | 110 to 240, median 176 | 40 to 65 | 1.7 to 5.6 s |
| `restart --crashes 3 --observation-time 3s`, on 8 cores of an idle 32-core VM | 3 | 120, 119, 109 | 29 to 31 | 1.6 to 2.3 s |
| `restart --saturate --observation-time 4s` (71,000 and 93,000/s) | 10 on 2 | 139 to 461 | 34 to 127 | 1.1 to 3.4 s |
| `growth --crashes 2 --observation-time 8s`, 0.2 GB | 2 | 171, 151 | 47, 52 | 1.2 and 1.9 s |
| The same, 2 GB | 2 | 152, 257 | 45, 74 | 3.5 and 3.0 s |
| The same, 20 GB | 2 | 146, 180 | 48, 69 | Over 8 s |
| `many-files --crashes 3 --observation-time 4s`: 41,000 segments, 2,850 tables | 3 | 224 to 365 | 15 to 28 | Not meaningful |

![Throughput and p99 around a restart](restart.svg)

The plot shows the slowest of the first row's restarts. The 0.6 s before exec are the remount. To draw it again:

```sh
xalog bench-storage restart --timeline --json | scripts/plot-restart > restart.svg
```

- Only the second row has the [shorter checkpoint interval](../docs/architecture.md#checkpoints-and-restart) beside stalled branches; the others replayed up to 48 MiB.
- The bytes read do not grow with the data.
- `many-files` replays only 9 MiB. With a full tail, 2 TB would take about 0.3 to 0.5 s; that is an extrapolation.
- **A cold node is bound by its cold reads,** two a branch. Once a mean of 32 are in flight, a log of up to 4 GiB is read ahead sequentially. At 20 GB, over three connections, the node
  served 11,000 to 24,500 branches/s, with one second of 4,500, and 164,000 bookings failed in the run.

### Memory

`memory --node-memory-limit 2GiB`, one run. The target is the cache plus 256 MiB, which is 512 MiB.

| Rows | Peak resident, MiB | Idle, MiB | Disk reads per lookup | Branches/s (p99 in ms) | Reads/s, of the idle disk's | A cached read: p50, p99 in ms |
|---|---|---|---|---|---|---|
| 4 million | 448 | 30 | 0.42 | 30,934 (33) | 26,100 of 64,200 | 0.7, 5.1 |
| 40 million, 17 GiB of log | 475 | 30 | 1.07 | 22,776 (40) | 48,600 of 69,700: 70% | 1.5, 11 |
| 20 million, on 8 cores of an idle 32-core VM, for 8 s | 434 | 39 | 0.85 | 42,634 (22) | 72,800 of 53,900 | 0.3, 0.8 |
| 1.5 million, on a disk capped at 4,000 operations a second | 165 | 31 | 0.67 | 2,996 (500) | 4,036 of 4,231: 95% | 0.3, 1.3 |

- In the third row the host's load changed between the two measurements of the disk. That kind of disk reaches 100,500 reads a second on a quiet host, of which 72,800 is 72%.
- The last row has `--cache-size 64MiB --node-memory-limit 400MiB --duration 10s`.
- The target for reads is 70%. A node with 8 cores of its own exceeds it, and so does one on a slow disk. Where it shares 8 cores with the generator, it reaches 59 to 70%.
- Cached reads do not wait for the disk, as the last row shows. In the other rows they share busy request threads with the load.
- One connection reaches about 6,500 branches/s with cold rows, because one thread serves it. The scenario uses eight.
- **Growth is about 3.5 MiB per billion keys,** an extrapolation. Idle, the `many-files` store, which has the files of 4 billion keys, takes 45 MiB,
  and small stores take 30 to 32. A billion outcomes need about 1,100 tables, and so at most 6 MiB.
- Except for its third row, that table predates the last reductions of [allocator overhead](memory.md). Saturating the cleaner takes the most memory, one run each:

| Scenario | Peak resident, MiB |
|---|---|
| `space --written-size 8GB`: uniform, Zipf 0.7 | 482, 464 |
| `deletes --written-size 1GB` | 486 |
| `deletes --written-size 2GB`, on 8 cores of a busy 32-core VM | 495 |
| `deletes`, on that VM, without link-time optimization | **571** |
| `stalled`: none, 5,000 in doubt | 407, 421 |
| `outcomes`: random, Narayana-style | 476, 313 |

The target is stated for ordinary branches. **Deleting 15.6 million rows with 128-byte keys at once exceeds it by 59 MiB,** so leave that much room under a memory cap.

### Space

| Scenario | Target | Measured |
|---|---|---|
| `space --written-size 8GB`, 2 GB live, uniform | Log at most 3,373 MiB; write amplification 3 | Peak 3,180 MiB; 2.62 |
| The same, Zipf 0.7 | The same | Peak 3,241 MiB; 2.42 |
| `space --live-size 400MB --written-size 3GB`, uniform | Log at most 1,084 MiB; write amplification 3 | Peak 865 MiB; 2.22 |
| `stalled --live-size 100MB --written-size 4GB`, 4 stores on 2 machines | Log at most 655 MiB | Peak 548 to 588 MiB |
| `stalled --crashes 7`: 75 GB beside 5,000 in doubt | Disk use within 10% of none | 1.00 times; every value right. Peak log 969 MiB, against a bound of 1,084 |
| | Restart within 10% of none | Median of 35: 81 against 85 ms, 0.95 times; 95% interval 0.87 to 1.16 |
| `deletes` | Returns its space | 4,338 MiB of log and 408 of index fall to 47 and 0.4. Insert-then-delete stays under 449 MiB of log. |
| `released-outcomes`: 20 million | Constant space | Peak by quarter: 122, 117, 123 and 124 MiB of log; 10 to 11 of index |
| `cleaning --duration 60s` | Keeps up; p99 within 2x | 22,500 branches/s; p99 of 19 ms, against 41 without |

- Each row is one run unless stated. `space` saturates the cleaner, so the log is near its limit, where cleaning is cheapest.
- Restoring and listing 5,000 branches in doubt adds up to 18 ms to a restart. The node offsets that by checkpointing sooner: it replayed 21 MiB
  instead of 36. That raised write amplification from 1.55 to 1.61.
- The restart ratio is from the last five of eight rounds, because the earlier ones ran an earlier build; all eight give 1.08. That host was noisy,
  with syncs of 0.6 ms, and the build had no link-time optimization. The interval includes 1.10, so **the target is met by the median, not proved.**
- Without cleaning the log grows, and zero-filling new segments costs more latency than the cleaner does.

### Outcomes

`outcomes`, one run for each style, with 100 million retained. All 100,000 sampled decisions got their original answers after cleaning,
a restart and a rebuild.

| XIDs | Log + index bytes each | Branches/s, none and 100 million retained | Node CPU for a branch, µs | Idle, MiB | Rebuild |
|---|---|---|---|---|---|
| Narayana-style | 14 + 72 | 131,436 and 77,539 | 30 and 37 | 25 | 147 s, in 366 MiB |
| Random | 40 + 49 | 100,046 and 109,279 | 39 and 44 | 25 | 121 s, in 369 MiB |

Each rate is from 10 s on a shared host, so the CPU time is the better comparison.

`restart`, `growth` and `many-files` need root unless they are given `--no-power-loss`, and so does
`--node-memory-limit`. `growth` and `memory` need about 30 GB of disk.

### Method

An ordinary branch updates two rows of 424 bytes and inserts one. Disk use is the allocated blocks of
`log/` and `index/`, spare segments included. The steady state is the second half of a run.

| Scenario | How it measures |
|---|---|
| `restart`, `growth` | The store is on an ext4 loop device, which is shut down without a flush and mounted again with a cold cache. The crash comes when the log to replay has reached 97% of its peak in the preceding checkpoint cycles. If a checkpoint intervenes, the crash is repeated, and counts only in `worst_restart_ms` and `repeated_crash_count`. `restart_ms` runs from exec until a conflicting write is refused, `Recover` has listed every stalled branch, and a cold read has returned. The load continues throughout. `normal_p99_after_ms` runs from exec to the first half second whose p99 is within twice that before the crash; it is null if that takes longer than `--observation-time`. |
| `many-files` | The same on about 45,000 segments of 16 KiB and at least 1,500 small index tables, with 32-byte values. The store is built in `/dev/shm`, which takes minutes. The small tables distort throughput, so only the restart time carries over. |
| `memory` | `larger-than-memory.toml` at 4 and 40 million rows, from a cold start. Memory is the resident set; the idle figure is the median of five starts. A lookup is one updated row, and disk reads are those of the whole device. The idle disk's rate is the best of 32, 64 and 128 threads, with direct reads of the store's own segments. Another connection reads one cached row every millisecond. |
| `space` | Three updates a branch at saturation: uniform keys in two phases, skewed keys in one. Write amplification is the bytes of the node's write calls (log, cleaner, index, checkpoints and responses) over the bytes of keys and values. The device's figure is reported beside it. |
| `stalled` | The same run twice, without and with branches that are prepared at even steps along it. Rows of 4 KiB shorten the run; the stalled branches have the ordinary size. The two nodes are then killed under load, with their caches evicted, in eight alternating rounds. The ratio of the median restart times has a bootstrapped confidence interval. Half of the branches are committed and half rolled back, and every value is checked. |
| `deletes` | Keys and values of 128 bytes. Inserts 4 GB and deletes it all; then writes 4 GB more, deleting each row at once, and audits after a rebuild of the index. |
| `outcomes` | Throughput before and after adding the outcomes, for Narayana-style and for random XIDs. A sample of 100,000 decisions is repeated and contradicted after cleaning, after a restart and after a rebuild. |
| `released-outcomes` | Each coordinator keeps one of its own transactions in doubt, and releases 20 million outcomes around them in all. |
| `cleaning` | p99 on a freshly loaded store, which has too little garbage to clean, against p99 after its rows have been rewritten twice. `removed_segment_count` shows whether the cleaner ran in each. |

### Other requests

`xalog bench-storage operations [CASE...]` runs each case on a new node with a million rows, in a
closed loop without a coordinator. It reports throughput, latency and the node's CPU per request.

```sh
taskset -c 8-23 xalog bench-storage operations --duration 2s --node-cpus 0-7
```

One run each on a shared 32-core AMD EPYC VM with syncs of 0.2 to 0.7 ms, built with thin link-time optimization. 512 requests are in flight unless stated.

| Case | Work | Per second | p99, ms | Node CPU, µs |
|---|---|---|---|---|
| `two-phase` | The reference: an ordinary branch, prepared and committed on `Multiplex` streams | 109,612 | 9.2 | 40 |
| `unary` | The same with unary calls | 56,885 | 17 | 106 |
| `one-phase` | The same in one phase | 114,343 | 16 | 35 |
| `small-values` | The reference with 32-byte values | 108,213 | 15 | 36 |
| `range-locks` | The reference while prepared branches hold 100,000 range locks between its rows | 75,327 | 18 | 54 |
| `read` | `Read` of one row | 341,593 | 10 | 10 |
| `unary-read` | The same with unary calls | 213,403 | 10 | 33 |
| `scan` | `Read` of 100 consecutive rows | 53,229 | 13 | 75 |
| `read-only` | Two reads and a scan of 20 rows, then a read-only vote | 57,424 | 20 | 60 |
| `large-values` | Updates of one 1 MiB value; 16 in flight | 173 | 157 | 4,363 |
| `large-inserts` | Branches of 10,000 new keys; 8 in flight | 28 | 395 | 43,871 |
| `large-updates` | Branches of 10,000 updates; one in flight | 9 | 156 | 116,111 |

| Case | Work | Measured |
|---|---|---|
| `bulk-load` | Loading the rows | 337,000 rows/s, 136 MiB/s |
| `rebuild` | Rebuilding their index from `log/` alone | 1.6 s, 251 MiB/s |
| `recover` | Listing 100,000 prepared branches | 315 ms; 603 ms with a restart first |

`scan` reads rows as they were loaded. [Scattered rows](#long-scans) cost more.

Skewed nodes, bursts and other whole workloads are in [an earlier section](#other-workloads).

## The rack storm

```sh
sudo xalog storm --workload workloads/fleet.toml --duration 3s                                      # one disk
sudo xalog storm --workload workloads/fleet.toml --duration 3s --directory /dev/shm --rack-directory .   # apart
```

Three runs of each at 10,000 bookings/s. All 40 nodes and the load share one idle 32-core
AMD EPYC virtual machine, whose one disk took 0.35 ms for an append and sync. *Apart* keeps the survivors and the
coordinators' logs in memory, in place of disks of their own; the rack is on the disk in both. No run lost or half applied anything.

Rows with a † are from other machines of that kind, without link-time optimization; their *apart* runs started the warm-up at a lower depth of cold reads.

| | Last node serving, ms | All resolved after that, ms | Survivors: bookings/s in the worst second | Survivors: p99 before the crash, ms | In the worst second |
|---|---|---|---|---|---|
| Target | | 1,000 | 2,480 | | Twice that |
| One disk | 146, 152, 157 | 144, 169, 106 | 4,916, 4,907, 4,895 | 17, 15, 15 | **59, 79, 65** |
| One disk, `--second-crash`, two runs on a busy host † | | 155, 211 | 4,855, 4,660 | 29, 83 | **127, 266** |
| Apart | 168, 142, 144 | 138, 173, 112 | 4,945, 4,937, 4,944 | 5.9, 6.0, 3.8 | **37, 15**, 7.6 |
| Apart, `--second-crash` † | | 156, 134, 145 | 4,939, 4,935, 4,926 | 18, 10, 9 | 31, 19, **55** |
| Apart, `--silence 3s` † | 152, 108, 89 | 237, 262, 286 | 4,791, 4,915, 4,913 | 16, 8, 9 | **124, 76, 57** |

Resolution and throughput meet their targets. The survivors' p99 does not in the bold cases:

- On one disk they share a saturated disk with the rack. It flushes without a pause even before the crash. After the restart it does 52,000 to 68,000 reads and writes
  a second, against 64,000 for random reads alone, and a flush takes 1 to 3 ms instead of 0.45.
- After a silence, the bookings that were held back run at three times the usual rate for a second.
- The last second before the crash counts as normal, but includes bookings that the crash caught.
- *Apart*, the second of the crash has a p99 of 8 to 37 ms. Half of the bookings use the rack and the survivors together; what delays the other half is not established.

The second crash left 6,000 to 19,000 branches in doubt, and its resolution time is theirs. Rates above 10,000 bookings/s are not measured.
[storm.md](storm.md) has the causes that were removed. One run from each of three rows:

| Second | 0 | 1 | 2 | 3, crash | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|---|
| One disk: survivors' bookings | 4,947 | 4,955 | 4,955 | 4,895 | 5,004 | 4,938 | 4,938 | | | |
| Their p99, ms | 15 | 13 | 16 | 65 | 27 | 17 | 15 | | | |
| Apart: survivors' bookings | 4,963 | 4,951 | 4,956 | 4,937 | 4,946 | 4,945 | 4,947 | | | |
| Their p99, ms | 4 | 4 | 9 | 15 | 6 | 5 | 6 | | | |
| Apart, silent until second 6: survivors' bookings | 4,963 | 4,950 | 4,953 | 4,949 | 4,942 | 4,947 | 4,949 | 4,913 | 4,983 | 4,956 |
| Their p99, ms | 4 | 5 | 12 | 37 | 2 | 2 | 12 | 23 | 57 | 5 |

## Fault runs

`xalog chaos` on one machine: six runs of 350 faults on 4 nodes, with the release build, and **no violation**. On one machine, the runs with mirrors are of
commit `5a3d19d`, and those without are of `4199443`, whose code differs only in the mirror.

| Mirrors | Seeds, with their `--cache-size` |
|---|---|
| None | 501, 1 MiB; 503, 64 MiB and `--serve-argument=--sync-poll-interval=50us`; 502, 2 GiB |
| `--mirrors 1` | 604, 8 MiB; 605, 2 GiB |
| `--mirrors 2` | 606, 64 MiB |

```sh
sudo xalog chaos --seed 502 --all-faults --fault-count 350 --rate 2500 --concurrent-faults 3 --cache-size 2GiB
```

On separate machines, with an earlier build: one run of `xalog chaos --endpoints`, 313 s, against 4 virtual machines that lost power one at a time and
all at once, and were partitioned one way and both ways. One store had a mirror on another of them, and one had two. **No violation.**

| | One machine | One machine, with mirrors | Separate machines, earlier build |
|---|---|---|---|
| Faults | 1,050 | 1,050 | 587 |
| Power losses | 81 of a node, 81 of a coordinator | 51 of a node, 52 of a coordinator | 21, which hit nodes 39 times |
| Lost, old or damaged disks; promotions | | 211; 54 | |
| Cuts and partitions | 81 | 53 | 109 and 22 |
| Segments removed; written by the cleaner | 3,540; 1,384 | 5,762; 2,316 | About 9,100; 2,000 |
| Requests | 1,336,274 | 1,556,323 | 1,488,604 |
| Committed transactions; of these, on several nodes | 104,284; 36,511 | 124,541; 44,605 | 126,776; 47,470 |
| Branches prepared; of these, in doubt across a restart | 128,843; 3,520 | 153,439; 3,501 | 159,757; not recorded |
| Decisions repeated; contradicted | 60,416; 11,006 | 62,554; 9,189 | 78,708; 16,286 |
| Key reads checked | 1,647,375 | 1,991,511 | 1,710,517 |

A second recorder and checker, which is not in this repository and shares no logic with the first, finds **no violation** in 15 runs on one store with up to two
mirrors: 475 faults, 339 power losses and 5,727,296 requests, with 144,175 branches in doubt across a crash. Its runs include mutual TLS, caches of 256 KiB to
4 GiB, 16 MiB segments, crashes while a file is deleted, up to 199 MiB/s of log, full volumes, backups and replaced nodes that keep running. As a control, it reports the lost commits of an old disk without a mirror.

Commit `86c0a31` changes the coordinator, and has **no violation** in four further runs: `xalog chaos` with seed 701 and no mirror, and with seed 702 and `--mirrors 2`
(700 faults and 1,177,434 requests in all), and the second checker without a mirror, and with one and mutual TLS (57 faults and 575,951 requests).

## Simulation runs

`cargo run --profile simulation -p xalog-simulation -- --schedules 1000000 --threads 20 --first-seed 5000000` takes
983 s on a shared 32-core AMD EPYC machine, and finds **no violation**. The counts of log contents are lower bounds.

| Count | What |
|---:|---|
| 1,000,721 | Crash schedules, from 64,142 seeds |
| 2,004 | Processes with a fault at every operation |
| 21,971,732 | Requests, without those that verify a restart or a rebuild |
| 717,742 / 479,585 | Power losses / process crashes |
| 518,695 / 175,694 | Crashes / errors inside an I/O operation |
| 90,356 | Processes with a full disk |
| 2,900,460 / 1,569,771 | Checkpoints / cleaned segments |
| 203,428 / 139,878 | Relocated prepare records / cases of a crash leaving two copies of one |
| 114,195 / 1,396,834 | Dropped tombstones / dropped decisions |
| 11,499 | Torn tails |

`--mirrored --schedules 200000 --first-seed 9000000` finds no violation in 200,127 schedules from 28,235 seeds.

All 43 planted bugs are caught, 10 of them in the mirror.

## Mirrors

Three virtual machines with 4 AMD EPYC cores and one ext4 virtual disk each: the node, the mirror and the load generator. A write and `fdatasync` took 0.2 to 1.2 ms. Their network is a tunnel that uses the same cores. The hosts are shared, so runs vary widely; each cell lists all runs in their order. The audit of every run passed.

The roofline is the example `mirror_roofline`. It sends, writes and syncs batches of the same size on one thread at each end, with no database and no gRPC.

```sh
cargo build --release -p xalog-harness --example mirror_roofline
mirror_roofline serve --listen MIRROR:7000 --directory D                       # without D: a bare round trip
mirror_roofline serve --listen NODE:7000 --directory D --mirror MIRROR:7000    # and again without --mirror
mirror_roofline load --endpoint NODE:7000 --concurrency 1
```

**Throughput.** `xalog bench --workload workloads/single-node.toml --endpoints NODE --concurrency N --duration 8s`, with and without the mirror alternately. The target is 70%.

| In flight | Link to the mirror, MB/s | Bookings/s without a mirror | With one | Ratio | Bound |
|---|---|---|---|---|---|
| 4,096 | 204 to 221 | 58,926; 71,972; 49,784 | 48,330; 51,882; 35,515 | 82; 72; 71% | Round trip: 92; 86; 92% |
| 512 | The same | 40,644; 31,195; 23,204 | 24,762; 18,160; 17,767 | **61; 58**; 77% | Round trip: 68; 63; 75% |
| 64 | The same | 7,529; 5,718; 6,048 | 4,137; 2,897; 3,988 | **55; 51; 66%** | Round trip: 59; 54; 59% |
| 4,096 | 55 to 82 | 56,415; 54,827; 56,442 | 28,181; 36,637; 28,792 | **50; 67; 51%** | The link: the node sent 51; 69; 57 MB/s |

A saturated node meets the target, with 3.2 of its 4 cores busy. Two bounds explain the misses:

- **The round trip.** With a fixed number in flight, the ratio is at most L / (L + A), where L is the unmirrored latency and A what two mirrored syncs add. In the roofline, run after each round, A was 5.9, 9.6 and 7.3 ms. The target needs L to be at least 2.3 times A, so keep more bookings in flight on a distant mirror.
- **The link.** A booking of three 400-byte rows sends 1.5 KB of log, and at saturation 0.3 to 0.6 KB of checkpoints.

**Latency.** The same workload with 20,000 rows, and the client on the node's machine. The mirrored node, the unmirrored one and the two rooflines alternate in runs of 2 s, while a probe measures the bare round trip. A booking has two syncs. The target is one round trip for each, which is also the floor when both disks are equally fast.

| Load | Round trip, ms | p50 without a mirror, ms | p50 with one, ms | Round trips added to a sync | The roofline adds |
|---|---|---|---|---|---|
| `--concurrency 1` | 2.0; 2.2; 2.3 | 1.1; 0.8; 0.9 | 7.5; 8.0; 8.1 | **1.63; 1.66; 1.59** | 1.11; 1.29; 1.29 |
| The same, all at once for 10 s | 2.0; 2.2; 2.8 | 1.4; 1.5; 1.5 | 7.3; 8.0; 10.0 | **1.45; 1.47; 1.55** | 1.20; 1.24; 1.30 |
| `--rate 750` | 2.4; 1.7; 2.2 | 1.3; 1.6; 1.5 | 8.3; 7.2; 7.6 | **1.48; 1.68; 1.40** | 0.99; 1.15; 1.20 |
| The same, all at once on the same two disks | 2.6; 2.0; 2.0 | 3.0; 3.8; 4.2 | 14.3; 10.3; 11.1 | **2.16; 1.67; 1.77** | 1.50; 1.35; 1.33 |
| Other machines, without LTO: `--rate 35`, all at once | 1.2; 1.2; 1.2 | 1.7; 1.6; 1.5 | 5.0; 4.7; 4.5 | **1.38; 1.33; 1.33** | 1.18; 1.16; 1.17 |
| Those machines: `--rate 2250` | 1.0; 1.2; 1.0; 1.0 | 1.3; 1.3; 1.2; 1.4 | 3.9; 4.3; 4.0; 3.7 | **1.36; 1.23; 1.38; 1.21** | 1.02; 1.15; 1.17; 0.99 |

The roofline itself misses the target by up to half a round trip, and a mirror adds a further 0.2 to 0.3 ms on the quiet machines and 0.5 to 0.9 ms on the busy ones (medians). Code runs slowly on a virtual core that has been idle for a round trip, the client's too: without any mirror, moving the client to the other quiet machine added 1.19 to 1.31 round trips at `--rate 35`. One thread wake-up remains, and costs under 0.1 ms there; [the journal](mirror.md#a-connection-for-appends) has the parts.

**Catch-up.** The store has 4 million rows, and a full copy transfers 2.1 GB. The source's page cache is warm. The destination's disk writes over 600 MB/s, so the network is the limit: 133 to 207 MB/s over six connections. The target is 70% of it.

| Operation | Time | |
|---|---|---|
| Empty directory until a read is answered | 10.1; 10.4; 10.5 s | 198 to 210 MB/s, where bare TCP reached 133 to 168 MB/s just before |
| `add-mirror` until it counts | 11.5; 12.0; 13.2 s | 85 to 90% of bare TCP's 185 to 207 MB/s |
| A disk that lacks 100 MB of values, until a read is answered | 0.7; 0.8; 0.8 s | 114 to 134 MB transferred |
| `promote` and `serve` of an idle mirror, cold cache | 0.10; 0.11; 0.13 s | |
| The same, killed at full load | 1.3; 1.5; 1.7 s | 2.4 GB, 174 MB replayed, 2,055 branches in doubt; an earlier build on similar machines |

By extrapolation, a 2 TB store needs three hours to fill an empty directory at 200 MB/s, so promote a mirror instead.

**Without a mirror,** no thread is started, and a request and a batch each pay a few loads. A build with those removed differs by less than its runs do:

| | As released | Without the mirror's hooks |
|---|---|---|
| Instructions of the request thread for a branch, one at a time (Callgrind) | 50,782; 51,138; 51,295 | 50,741; 51,039; 51,202 |
| Node CPU for a booking, 1,024 in flight, µs | 32.4; 36.0; 36.3; 38.4 | 34.1; 34.8; 37.9; 37.9 |

**Faults.** One run of `xalog chaos --endpoints`, with an earlier version, had no violation in 332 s and 478,053 requests on three stores, of which one had two mirrors. The nodes' machine was destroyed and replaced twice, while a mirror's replies were delayed by 15 and 40 ms. That mirror's machine was destroyed and replaced once, and each of the two lost power once.

## The Java client under Narayana

The benchmark runs bookings in a closed loop under Narayana, with its journal store and a sync for every decision. A booking uses 2 to 4 of the stores. In each it updates two 400-byte rows, chosen with Zipf skew 0.7 from 250,000, and inserts one. Afterwards an audit reads every row: each balance must match the inserted rows, and exactly the acknowledged bookings must exist, each on all its stores.

```sh
cargo build --release && mvn -f clients/java/pom.xml package -DskipTests
for backend in xalog xalog_deferred postgresql je; do
  java -jar clients/java/benchmark/target/xalog-benchmark.jar --backend $backend --threads 128
done
```

Each run prints bookings a second, p50 and p99 latency, CPU time a booking over all processes, aborted and audited bookings, and the disk's sync latency. `--help` lists the options, among them `--nodes` and `--jvms`.

| Backend | Stores | Round trips a branch |
|---|---|---|
| `xalog` | Separate processes with default settings | 3 |
| `xalog_deferred` | The same, with deferred locking | 2 |
| `postgresql` | Separate servers; pipelined prepared statements, 2 GB of buffers each | 3 |
| `je` | Berkeley DB JE 18.3 environments inside the JVM, all data cached | 0 |

Every backend syncs at prepare and at commit. These are three runs of 5 s each, with 4 stores and 128 threads, on a 32-core AMD EPYC VM with 0.32 to 0.48 ms for an append and sync. Every audit passed.

| Backend | Bookings/s | p99, ms | CPU per booking, µs |
|---|---|---|---|
| `xalog` | 5,289; 5,503; 6,102 | 151 to 178 | 1,139 to 1,337 |
| `xalog_deferred` | 6,915; 7,949; 8,617 | 47 to 54 | 811 to 993 |
| `postgresql` | 5,091; 5,491; 6,350 | 176 to 209 | 3,074 to 3,435 |
| `je` | 5,792; 6,636; 6,912 | 210 to 285 | 719 to 786 |
| `xalog_deferred --nodes 16 --jvms 4` | 11,025; 18,111; 15,018 | 114 to 180 | 1,437 to 1,861 |

With deferred locking xalog has 1.2 times the throughput of JE, the faster peer, and a fifth of its p99. With `--threads 512 --zipf 0`, where no key is hot, it has 20,745 to 20,926 bookings/s against JE's 18,569 to 20,061, at about 630 µs of CPU a booking for both. **The goals of 2 times, and of 30,000 bookings/s, are not met.**

## The index alone

```sh
cargo run --release -p xalog-index --example benchmark -- [--random-keys]
```

The benchmark loads 15 million 25-byte keys, more than its 256 MiB cache holds. Eight threads then run 300,000 branches a second, with a checkpoint every 200,000 inserts and compaction running. Each branch looks up and inserts an XID, a new row and two of a million hot rows. Every lookup's answer is checked.

Median and range of three runs at commit `935d608`, which has 32 shards and no empty ranges, on a 32-core AMD EPYC VM where a 4 KiB synchronous write takes 0.2 ms:

| | Ascending new keys | Random new keys |
|---|---|---|
| Hot row lookup under load, p50 | 0.49 µs (0.44–0.49) | 0.49 µs (0.47–0.50) |
| Absent row lookup under load, p50 | 0.40 µs (0.36–0.41) | 2.0 µs (2.0–2.3) |
| Absent XID lookup under load, p50 | 0.37 µs (0.34–0.38) | 0.60 µs (0.56–0.66) |
| Insert under load, p50 | 0.35 µs (0.34–0.36) | 0.36 µs (0.34–0.38) |
| Hot row lookup under load, p99.9 | 190 µs (187–191) | 177 µs (164–188) |
| Flush and compaction CPU per insert | 0.55 µs (0.53–0.86) | 0.62 µs (0.59–0.67) |
| Bytes written per insert | 46 (46–81) | 64 (63–64) |
| Bytes on disk per row | 20.6 (18.9–20.7) | 25.7 (25.7–25.8) |
| Open, cold | 0.46 ms (0.44–0.51) | 0.51 ms (0.51–0.56) |
| Cold lookup | 138 µs (118–172), 2.0 reads | 219 µs (195–221), 2.6 reads |
| Insert during replay, one thread | 0.10 µs (0.10–0.14) | 0.14 µs (0.14–0.19) |
| Scan of 20 rows, cached | 27 µs (26–51) | 51 µs (24–52) |
| Push, pop and scan of a queue | 13 µs | 13 µs (11–14) |

## Backup and restore

A 1.76 GB store in the page cache of a virtual machine with 4 AMD EPYC cores, copied over loopback to the same ext4 virtual disk (0.2 ms a sync), three runs each:

| Command | Time |
|---|---|
| `backup`, full | 1.2; 1.4; 1.6 s |
| `backup`, repeated without changes (one run) | 0.19 s, 2.4 MiB copied |
| `restore` | 1.1; 1.4; 2.7 s |

## The storage and mirror figures of its manual

A is the 32-core VM, B an 8-core one, C has 2 cores for each node, and D 4 cores each for a node, its mirror and the load.

### Stores larger than memory

One run each, from a cold start, with Zipf 0.7 and the default cache of 256 MiB. The memory limit includes the page cache.

```sh
sudo xalog bench-storage memory --node-memory-limit 2GiB
```

| Rows | Hardware | Branches/s | p99, ms | Disk reads per lookup | Peak resident, MiB |
|---|---|---|---|---|---|
| 20 million, for 8 s | 8 cores of A | 42,634 | 22 | 0.85 | 434 |
| 40 million (17 GiB of log), for 15 s | B | 22,776 | 40 | 1.07 | 475 |

The node reaches about 70% of the disk's random reads, over eight connections; one connection reaches about 6,500 branches/s. Deleting 15.6 million rows with 128-byte keys at once took 571 MiB, so allow for that under a memory cap.

### Restart

The node loses power at 22,500 branches/s, with 5,000 prepared, just before a checkpoint. The time runs from exec until the locks are back, `Recover` has listed every branch and a cold read has returned.

| `sudo xalog bench-storage` | Hardware | Crashes | Restart, ms | p99 is normal after |
|---|---|---|---|---|
| `restart`: 400 MB | 8 cores of A | 3 | 109 to 120 | 1.6 to 2.3 s |
| `restart --saturate` | B | 10 | 139 to 461 | 1.1 to 3.4 s |
| `growth`: 20 GB | B | 2 | 146, 180 | Over 8 s |
| `many-files`: 41,000 segments | B | 3 | 224 to 365 | |

By extrapolation, 2 TB takes 0.3 to 0.5 s. A restarted node is then bound by its cold reads: at 20 GB it served 11,000 to 24,500 branches/s, and 164,000 bookings failed.

![Throughput and p99 around a restart of 400 MB on hardware B](restart.svg)

### Failures under load

```sh
sudo xalog storm --workload workloads/fleet.toml --duration 3s
```

On A, at 10,000 bookings/s, [20 of 40 nodes lose power](../docs/testing.md#xalog-harness-storm) with 100,000 branches in doubt. The last one serves after 146 to 157 ms, and all branches are resolved 106 to 169 ms later. The other nodes keep their rate. They share the disk, and their p99 rises from 15 to 17 ms to between 59 and 79 in the worst second.

On C, in one run at 200,000 bookings/s, a node was down for 5 s. Throughput fell by the 7.5% of bookings that need it, and their backlog was gone 9 s after its restart. Three of 3.6 million bookings failed.

### Space

Hardware B, one run each.

| `xalog bench-storage` | Result |
|---|---|
| `space --written-size 8GB`: 2 GB live | Uniform: the log peaks at 3,180 MiB, with write amplification 2.62. Zipf 0.7: 3,241 MiB and 2.42 |
| `stalled`: 75 GB written beside 5,000 branches in doubt | The same disk use as with none; restarts take 0.95 times as long (95% interval 0.87 to 1.16) |
| `deletes` | 4,338 MiB of log falls to 47 |
| `outcomes`: 100 million retained | 86 to 89 bytes each; a rebuild of the index takes 121 to 147 s |
| `cleaning --duration 60s` | 22,500 branches/s at p99 of 19 ms |

In the full-volume tests, values fill 62 to 72% of a 1 GiB volume before `STORAGE_FULL`.

`xalog bench-storage --help` lists every scenario; `operations` times reads, scans and large values. `growth` and `memory` need about 30 GB of disk. A power loss needs root; `--no-power-loss` uses SIGKILL and a cold cache.

### Mirrors

Hardware D: `xalog bench --workload workloads/single-node.toml --endpoints NODE --concurrency N --duration 8s`, alternately with and without a mirror.

| Measurement | Result |
|---|---|
| 4,096 in flight | 35,515 to 51,882 branches/s, 71 to 82% of the unmirrored rate; 50 to 67% on a link of 55 to 82 MB/s |
| 512; 64 in flight | 58 to 77%; 51 to 66% |
| One client, 2.0 to 2.3 ms from the mirror | p50 of 7.5 to 8.1 ms, against 0.8 to 1.1 |
| Filling an empty directory with 2.1 GB | 10.1 to 10.5 s, the network's limit |
| `promote` and `serve` | 0.10 to 0.13 s when idle; 1.3 to 1.7 s after a crash at full load |

Each sync waits for a round trip, so keep more bookings in flight on a distant mirror. A branch sends it 1.5 KB of log, and up to 0.6 KB of checkpoints. By extrapolation, copying 2 TB takes three hours at 200 MB/s, so promote a mirror instead.
