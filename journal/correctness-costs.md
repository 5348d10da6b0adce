# What the correctness fixes cost on the request path

[Release builds of 0.3.0 and 1f0d0e75](#release-builds-of-030-and-1f0d0e75) are the latest comparison. A single node's median throughput is 18% lower. Under Narayana at 7,500 bookings/s, the median p99 rose from 9.8 to 21 ms. The saturated throughput under Narayana varied too much to establish a change; [shorter runs](#the-fixes-since-030) lost 5 to 12%. Without load, a single node's latency [rose by 81%](#the-second-sync-of-a-single-node).

The sections are in chronological order. Those before [The fixes since 0.3.0](#the-fixes-since-030) cover the fixes between 0.2.0 and 0.3.0.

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

No other booking failed. The throughput ranges of the two commits overlap in every workload, and 3d62c6f's one-node runs span 171,000 to 257,000, so a cost of 10% could hide in the noise. Under Narayana, every run of 3d62c6f has a longer gap than every run of a1a6512, and with Zipf 0.7 a higher p99. The likely cause is the [decision log](java-decision-log.md) of c433132, which replaces Narayana's own store in the benchmark; no run isolated it.

## The copy of the newest batch

0efec45 and aa9b368 alternated three times on the same kind of VM, built without LTO, with idle syncs of 186 to 320 µs. aa9b368 adds [the copy](bugs/k2-damaged-last-batch-is-cut.md), the mirrors' space reports and other fixes. The commands are those above, with the group for 15 s, and `group.toml --concurrency 1 --duration 8s` on one node. Every audit passed.

| Workload | Figure | 0efec45 | aa9b368 | Change of the median |
|---|---|---|---|---|
| One node | Branches/s | 152,781, 181,909, 188,409 | 162,812, 168,354, 161,610 | -10% |
| | p99 | 15.6, 14.0, 12.9 | 13.6, 14.9, 13.2 | -3% |
| | Bytes written to the disk for a booking | 3,282, 3,189, 3,192 | 4,680, 4,666, 4,676 | +46% |
| One node, one booking in flight | p50 | 0.87, 0.84, 0.78 | 0.90, 0.82, 0.86 | +3% |
| One group, interactive | Bookings/s | 33,464, 33,335, 34,914 | 33,034, 35,792, 30,604 | -1% |

## JTA and the storm at fa8395a

Release builds of a1a6512 and fa8395a alternated three times on the same kind of VM, a1a6512 first. Each turn ran these commands, and every audit passed:

```sh
BACKENDS=xalog ROUND_COUNT=1 DURATION_SECONDS=60 WARMUP_SECONDS=15 benchmarks/jta/run DIRECTORY
sudo xalog storm --workload workloads/fleet.toml --duration 3s --directory DIRECTORY
```

The host was busy, and more so in the turns of a1a6512. In turns of about 205 s, the vCPUs waited for it for 1,837, 729 and 628 s at a1a6512, and for 631, 109 and 183 s at fa8395a. Units are as above.

| Workload | Figure | a1a6512 | fa8395a | Change of the median |
|---|---|---|---|---|
| JTA, Zipf 0.7 | Bookings/s | 4,595, 11,351, 15,568 | 8,335, 10,707, 10,434 | -8% |
| | p50 | 23.8, 11.3, 7.9 | 18.2, 13.9, 14.1 | +25% |
| | p99 | 987, 459, 315 | 504, 393, 387 | -14% |
| | Gave up | 231, 5, 1 | 0, 1, 4 | |
| | Longest gap | 32, 21, 9 | 24, 13, 14 | |
| | CPU in all processes | 2,035, 1,390, 1,144 | 1,463, 1,383, 1,312 | -1% |
| | Sync | 755, 473, 311 | 425, 489, 389 | |
| JTA, one sailing | Bookings/s | 12,140, 13,283, 12,905 | 13,333, 16,851, 20,003 | +31% |
| | p50 | 20.4, 18.4, 19.3 | 19.3, 14.3, 12.0 | -26% |
| | p99 | 36.4, 35.1, 32.5 | 37.4, 29.7, 25.9 | -15% |
| | Longest gap | 38, 30, 18 | 30, 32, 17 | |
| | CPU in all processes | 1,224, 1,231, 1,183 | 1,169, 1,094, 962 | -11% |
| | Sync | 385, 355, 403 | 489, 379, 341 | |
| Storm | Until the last node serves, ms | 173, 302, 329 | 367, 152, 147 | -50% |
| | From then until all are resolved, ms | 210, 232, 128 | 1,183, 662, 486 | +215% |
| | Survivors' p99 before the crash | 17.5, 20.0, 18.4 | 37.9, 15.7, 13.8 | -15% |
| | Survivors' p99 in the worst second | 71, 105, 81 | 137, 85, 60 | +4% |
| | Sync | 315, 294, 460 | 237, 264, 199 | |

No other booking failed.

- Every resolution at fa8395a took at least twice as long as any at a1a6512, although the host favoured fa8395a. The likely cause is that the coordinator now asks the participants before it resends a logged commit; no run isolated it.
- The gain with one sailing is probably the host's: a1a6512 reached 18,357 to 19,055 bookings/s in the first comparison.
- With Zipf 0.7, the cost may be more than 8%. The two quiet turns of fa8395a are about 20% below a1a6512's 12,882 to 13,419 of the first comparison, which ran on another VM.

## Not measured in the comparisons above

- Any commit after fa8395a. For one node and a group, also the commits between 3d62c6f and 0efec45, and those after aa9b368.
- A request that only writes and does not prepare, which [now waits for a follower](bugs/replaced-leader-answers-writes.md). The interactive mode sends its writes with the prepare, which always waited.
- Java work whose writes are [no longer deferred](bugs/k91-deferred-write-skew.md), and PostgreSQL under the new decision log.
- Failover and transfer times, although a mirror now takes three syncs instead of two to write its state.
- Cold stores, `bench-storage restart`, backups, and the throughput of forty nodes.

## Later fixes, on one node

41da740 against 827764c, which adds a few atomic loads to each request. `single-node.toml` as above, but for 30 s, alternately on a 32-core AMD EPYC VM with ext4; the sync latency was not kept. 41da740 made 185,245, 223,772 and 207,916 bookings a second, and 827764c made 193,080, 200,002 and 221,437. Every audit passed. The median is 3.8% lower and the runs spread over 19%, so they establish no cost. Groups and JTA were not measured again.

## The guards of Narayana's transactions

233d2dc and 92796922 alternated three times on a 32-core AMD EPYC VM with ext4, built without LTO, with syncs of 317 to 397 µs. 92796922 adds the timeout's check, the guard against DBCP and the check of PostgreSQL branches. The workload has only xalog branches, so it does not time the search through other vendors' resources. Atomikos was not measured.

```sh
WORKLOADS=skewed BACKENDS=xalog ROUND_COUNT=1 DURATION_SECONDS=40 WARMUP_SECONDS=15 benchmarks/jta/run DIRECTORY
```

| Figure | 233d2dc | 92796922 |
|---|---|---|
| Bookings/s | 12,117, 12,322, 12,787 | 12,091, 12,700, 12,667 |
| p99, ms | 342, 340, 324 | 332, 328, 324 |

The median is 2.8% higher and inside the old range, so the runs establish no cost.

## The fixes since 0.3.0

a9fe181b against 992e4b68, alternately, on a 32-core AMD EPYC VM with idle syncs of 0.19 to 0.47 ms. Both builds had no LTO, and each run measured 15 s, so these rank the two and are no published figures. The commands are those of [docs/performance.md](../docs/performance.md), at saturation: `single-node.toml`, and Narayana in 8 JVMs of 32 threads on 4 groups with TLS.

| Bookings/s | 0.3.0 | With the fixes | Change of the median |
|---|---|---|---|
| One node | 117,983; 158,464; 152,773 | 152,675; 166,112; 156,946 | Within the noise |
| Narayana, one phase | 16,006; 18,789; 18,027 | 15,857; 16,214; 15,320 | -12% |
| The same with reads | 10,892; 11,152; 11,674 | 10,729; 10,637; 10,108 | -5% |
| Narayana, two phases | 7,637; 7,854; 8,529 | 7,106; 7,285; 6,617 | -10% |

The p99 did not rise by more than its spread. No fix was timed by itself. The likely causes are that a group's commit [waits for the leader's own sync](bugs/last-leaders-disk-lacks-commits.md) again, and that the Java decision log [reserves no numbers](bugs/log-copy-splits-later-booking.md). These loads have no read-only branch and no access rules, so they show neither the cost of [readers that keep their locks](bugs/snapshot-is-not-serializable.md) nor that of [owners](branch-owners.md).

## The second sync of a single node

a9fe181b against 62e7ae23, alternately, on the same kind of VM with idle syncs of 0.18 to 0.34 ms and without LTO. The commands are those under [Method](#method), for 12 s on one node, 5 s with one booking in flight, and 10 s on a group. Every audit passed. In the third turn of 62e7ae23, the vCPUs waited 33 s for the host.

| Workload | Figure | 0.3.0 | With the fixes | Change of the median |
|---|---|---|---|---|
| One node | Bookings/s | 157,078; 204,624; 196,847 | 154,568; 157,610; 136,297 | -21% |
| One node, one booking in flight | p50, ms | 0.76; 0.79; 0.82 | 1.25; 1.43; 1.90 | +81% |
| One group, interactive | Bookings/s | 42,362; 38,240; 39,534 | 38,826; 35,150; 15,048 | -11% |

The likely cause on one node is [the second sync](synced-position.md), which was not timed by itself. Java was not measured again.

The same commands ran for a9fe181b against be934c8b, on a quiet host. A wrong filter kept only each run's first six seconds, so these are bookings a second in seconds 4 to 6, without latencies or the audits' results. They rank the two and no more.

| Workload | 0.3.0 | With the fixes | Change of the median |
|---|---|---|---|
| One node | 142,700; 191,700; 194,400 | 158,800; 152,600; 163,500 | -17% |
| One node, one booking in flight | 1,157; 1,242; 1,242 | 848; 785; 742 | -37% |
| One group, interactive | 38,700; 40,800; 41,000 | 38,600; 38,500; 38,200 | -5% |

So the fixes after 62e7ae23 add no cost that these loads show. They omit two voters, whose overwrites a model tester found 17 to 23% slower in two noisy comparisons, probably because [the cleaner's passes can run one at a time](bugs/filled-mirror-cannot-take-cleaner-output.md).

## Release builds of 0.3.0 and 1f0d0e75

a9fe181b (0.3.0) and 1f0d0e75 alternated three times, a9fe181b first, on a 32-core AMD EPYC VM with ext4. Both had the release profile with LTO, and their own Java client and benchmark. No run was repeated or left out. Each turn ran these commands, each load on new stores. The load with two phases measured only 30 s, for lack of time.

```sh
xalog bench --workload workloads/single-node.toml --node-cpus 0-7 --generator-cpus 8-30 --cache-size 8GiB \
    --coordinators 6 --concurrency 1024 --warm-up 7s --duration 60s --directory DIRECTORY
export WORKLOADS=skewed JVM_COUNT=8 THREAD_COUNT=32 ROUND_COUNT=1 WARMUP_SECONDS=20
options=(--groups --tls --jvm-option={-XX:+UseSerialGC,-Xmn128m,-XX:MaxTenuringThreshold=1})
BACKENDS=xalog_single_resource RATES=0 DURATION_SECONDS=60 benchmarks/jta/run DIRECTORY "${options[@]}"
BACKENDS=xalog_single_resource RATES=7500 DURATION_SECONDS=60 benchmarks/jta/run DIRECTORY "${options[@]}"
BACKENDS=xalog RATES=0 DURATION_SECONDS=30 benchmarks/jta/run DIRECTORY "${options[@]}"
```

In turns of about 356 s, the vCPUs waited for the host for 214, 11 and 241 s at 0.3.0, and for 45, 27 and 145 s at 1f0d0e75. Latencies are in ms; CPU for a booking and idle sync times are in µs.

| Workload | Figure | 0.3.0 | 1f0d0e75 | Change of the median |
|---|---|---|---|---|
| One node | Bookings/s | 166,271; 202,966; 192,695 | 157,393; 168,545; 152,402 | -18% |
| | p50 | 5.25; 4.61; 4.83 | 5.92; 5.70; 6.21 | +23% |
| | p99 | 20.09; 11.97; 14.59 | 18.43; 12.03; 14.40 | -1% |
| | Node CPU | 33.6; 27.4; 28.7 | 29.9; 28.2; 30.6 | +4% |
| | Sync | 224; 275; 230 | 289; 227; 238 | |
| Narayana, one phase, saturated | Bookings/s | 11,409; 16,822; 11,362 | 14,751; 15,883; 12,903 | +29% |
| | p50 | 7.9; 4.8; 7.9 | 5.9; 5.7; 7.3 | -25% |
| | p99 | 477; 291; 430 | 338; 330; 381 | -21% |
| | Aborted | 0; 0; 18 | 0; 0; 2 | |
| | Longest gap | 111; 65; 146 | 144; 69; 315 | |
| | CPU in all processes | 1,068; 807; 1,086 | 998; 978; 1,117 | -7% |
| | Sync | 427; 435; 475 | 351; 365; 407 | |
| Narayana, one phase, 7,500/s | Bookings/s | 7,500; 7,500; 7,500 | 7,500; 7,499; 7,500 | |
| | p50 | 2.8; 2.7; 3.4 | 3.1; 3.0; 4.2 | +11% |
| | p99 | 7.3; 9.8; 11.1 | 21.2; 11.5; 71.7 | +116% |
| | Longest gap | 17; 14; 26 | 33; 23; 121 | |
| | CPU in all processes | 1,473; 1,463; 1,594 | 1,543; 1,550; 1,567 | +5% |
| | Sync | 353; 283; 393 | 303; 333; 287 | |
| Narayana, two phases, saturated, 30 s | Bookings/s | 9,626; 7,208; 8,005 | 7,536; 8,156; 7,238 | -6% |
| | p50 | 13.3; 16.4; 16.2 | 20.6; 19.2; 21.4 | +27% |
| | p99 | 528; 692; 635 | 520; 463; 524 | -18% |
| | Longest gap | 17; 24; 18 | 15; 19; 17 | |
| | CPU in all processes | 1,465; 1,573; 1,736 | 1,804; 1,677; 1,939 | +15% |
| | Sync | 311; 317; 471 | 267; 297; 293 | |

All 24 audits passed. No other booking failed or was missed.

- One node is slower in each of the three pairs, by 5 to 21%. The likely cause remains [the second sync](synced-position.md).
- At 7,500/s, every p99 of 1f0d0e75 is above every p99 of 0.3.0, although its idle syncs were no slower. Its worst is from its turn with the most waiting for the host, but 0.3.0 waited longer in two turns. The waiting is known only for whole turns, and no run isolated the cause.
- The +29% with one phase establishes no gain: 0.3.0's two slow runs are its turns on a busy host. In the second pair, where the host was quiet for both, 1f0d0e75 committed 6% less and took 21% more CPU for a booking.
- With two phases, the throughput ranges overlap. Every p50 is higher than 0.3.0's, and every p99 lower.

These runs omit PostgreSQL, 15,000 bookings/s, reads, Spring and Hibernate, access rules, and the other loads of [the manual](../docs/performance.md). No commit after 1f0d0e75 was timed.
