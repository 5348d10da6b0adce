# What the correctness fixes cost on the request path

A node without mirrors writes 46% more bytes since it [copies its newest batch](#the-copy-of-the-newest-batch). The earlier fixes cost one node and a group nothing beyond the noise. Under Narayana, median throughput is 4% and 8% lower and median p99 is 13% and 17% higher. The likely cause is the [decision log](java-decision-log.md) of c433132, which replaces Narayana's own store in the benchmark; no run isolated it.

## Method

Release builds of a1a6512 (0.2.0) and 3d62c6f alternated three times on a 32-core AMD EPYC VM with one ext4 virtual disk. The VM ran nothing else, but its host had other tenants. Each turn ran these commands, and every audit passed:

```sh
BACKENDS=xalog ROUND_COUNT=1 DURATION_SECONDS=60 WARMUP_SECONDS=15 benchmarks/jta/run DIRECTORY
xalog bench --workload workloads/single-node.toml --node-cpus 0-7 --generator-cpus 8-30 --cache-size 8GiB \
    --coordinators 6 --concurrency 1024 --warm-up 7s --duration 60s
sed 's/^keys_per_node = .*/keys_per_node = 250000/' workloads/single-node.toml > group.toml
xalog bench --workload group.toml --failover --mode interactive --coordinators 4 --concurrency 256 \
    --warm-up 3s --duration 20s
```

In the turns of about 305 s, the vCPUs waited for the host for 275, 252 and 119 s at a1a6512, and for 146, 333 and 90 s at 3d62c6f. The turn with 333 s is the slowest of 3d62c6f in every workload.

## Runs

Cells list the runs in order. Latencies are in ms; CPU for a booking and idle sync times are in µs.

| Workload | Figure | a1a6512 | 3d62c6f | Change of the median |
|---|---|---|---|---|
| JTA, Zipf 0.7 | Bookings/s | 12,882, 13,370, 13,419 | 12,811, 9,831, 12,890 | -4% |
| | p50 | 9.7, 9.5, 9.0 | 9.3, 11.6, 8.9 | -2% |
| | p99 | 371, 385, 326 | 420, 528, 416 | +13% |
| | Gave up | 0, 0, 0 | 1, 4, 3 | |
| | Longest gap | 7, 6, 10 | 13, 21, 22 | |
| | CPU in all processes | 1,263, 1,270, 1,379 | 1,266, 1,500, 1,291 | +2% |
| | Sync | 443, 447, 299 | 497, 425, 389 | |
| JTA, one sailing | Bookings/s | 18,679, 18,357, 19,055 | 17,157, 15,387, 19,637 | -8% |
| | p50 | 13.2, 13.4, 12.3 | 14.1, 15.7, 12.2 | +7% |
| | p99 | 23.8, 25.1, 29.1 | 29.3, 33.5, 27.3 | +17% |
| | Longest gap | 10, 10, 11 | 19, 17, 17 | |
| | CPU in all processes | 1,104, 1,094, 1,097 | 1,123, 1,165, 997 | +2% |
| | Sync | 511, 407, 567 | 409, 383, 317 | |
| One node | Branches/s | 220,167, 206,232, 202,143 | 257,222, 171,316, 206,769 | 0% |
| | p50 | 4.2, 4.4, 4.3 | 3.6, 4.8, 4.4 | +2% |
| | p99 | 11.3, 14.2, 19.3 | 9.3, 23.6, 13.6 | -5% |
| | Node CPU | 26.2, 27.6, 27.3 | 22.9, 31.6, 27.5 | +1% |
| | Bytes that the node writes for a booking | 2,902, 2,913, 2,924 | 2,937, 2,958, 2,946 | +1% |
| | Sync | 310, 220, 242 | 277, 256, 204 | |
| One group, interactive | Bookings/s | 32,145, 26,061, 30,609 | 35,138, 29,374, 29,958 | -2% |
| | p50 | 7.4, 9.0, 7.5 | 6.8, 7.7, 7.7 | +3% |
| | p99 | 16.4, 22.4, 21.5 | 15.7, 23.6, 21.5 | 0% |
| | CPU of the three members | 127, 151, 128 | 109, 136, 131 | +3% |
| | Sync | 266, 280, 202 | 187, 280, 216 | |

No other booking failed. The throughput ranges of the two commits overlap in every workload, and 3d62c6f's one-node runs span 171,000 to 257,000, so a cost of 10% could hide in the noise. Under Narayana, every run of 3d62c6f has a longer gap than every run of a1a6512, and with Zipf 0.7 a higher p99.

## The copy of the newest batch

0efec45 and aa9b368 alternated three times on the same kind of VM, built without LTO, with idle syncs of 186 to 320 µs. aa9b368 adds [the copy](bugs/k2-damaged-last-batch-is-cut.md), the mirrors' space reports and other fixes. The commands are those above, with the group for 15 s, and `group.toml --concurrency 1 --duration 8s` on one node. Every audit passed.

| Workload | Figure | 0efec45 | aa9b368 | Change of the median |
|---|---|---|---|---|
| One node | Branches/s | 152,781, 181,909, 188,409 | 162,812, 168,354, 161,610 | -10% |
| | p99 | 15.6, 14.0, 12.9 | 13.6, 14.9, 13.2 | -3% |
| | Bytes written to the disk for a booking | 3,282, 3,189, 3,192 | 4,680, 4,666, 4,676 | +46% |
| One node, one booking in flight | p50 | 0.87, 0.84, 0.78 | 0.90, 0.82, 0.86 | +3% |
| One group, interactive | Bookings/s | 33,464, 33,335, 34,914 | 33,034, 35,792, 30,604 | -1% |

## Not measured

- The commits between 3d62c6f and 0efec45, and those after aa9b368.
- A request that only writes and does not prepare, which [now waits for a follower](bugs/replaced-leader-answers-writes.md). The interactive mode sends its writes with the prepare, which always waited.
- Java work whose writes are [no longer deferred](bugs/k91-deferred-write-skew.md), and PostgreSQL under the new decision log.
- Failover and transfer times, although a mirror now takes three syncs instead of two to write its state.
- Cold stores, restarts, backups and forty nodes.
