# Runs of release 0.1.0 and earlier builds

The single runs and the goals behind [docs/performance.md](../docs/performance.md).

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
