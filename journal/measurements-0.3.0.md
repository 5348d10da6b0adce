# Measurements of 0.3.0

`57aee5b8` with LTO. [The manual](../docs/performance.md) has the method, and the results of the single runs. No run was repeated or left out.

## Narayana

In run order. The VM's CPUs waited for the host for 771, 9 and 26 s in xalog's three sets of runs, and for 32, 160 and 253 s in PostgreSQL's. The ratio of the medians, 6.3, therefore overstates the gain. Adjacent pairs give 3.8, 6.6 and 6.5.

```text
XALOG_SINGLE_RESOURCE groups=4 zipf=0.7 threads=8x32: 11711 bookings/s p50=8.4ms p99=473.1ms cpu=1214us aborted=0 sailing=0/s audited=867903 sync=469us longest_gap=166ms jvm_cpu=440us attempts=1.04 missed=0 cleaned=888 cold=0.0ms
XALOG_SINGLE_RESOURCE groups=4 zipf=0.7 threads=8x32: 7499 bookings/s p50=3.8ms p99=12.4ms cpu=1590us aborted=0 sailing=0/s audited=578314 sync=469us longest_gap=18ms jvm_cpu=586us attempts=1.00 missed=0 cleaned=478 cold=11.6ms
XALOG_SINGLE_RESOURCE groups=4 zipf=0.7 threads=8x32: 14630 bookings/s p50=1351.7ms p99=3407.9ms cpu=1038us aborted=0 sailing=0/s audited=1081956 sync=469us longest_gap=99ms jvm_cpu=406us attempts=1.04 missed=0 cleaned=490 cold=3391.5ms
POSTGRESQL groups=4 zipf=0.7 threads=8x16: 3116 bookings/s p50=27.1ms p99=391.2ms cpu=5605us aborted=41 sailing=0/s audited=237957 sync=457us longest_gap=48ms jvm_cpu=1397us attempts=1.00 missed=0 cleaned=0 cold=0.0ms
XALOG_SINGLE_RESOURCE groups=4 zipf=0.7 threads=8x32: 16943 bookings/s p50=4.9ms p99=305.2ms cpu=846us aborted=0 sailing=0/s audited=1302395 sync=333us longest_gap=123ms jvm_cpu=316us attempts=1.04 missed=0 cleaned=1179 cold=0.0ms
XALOG_SINGLE_RESOURCE groups=4 zipf=0.7 threads=8x32: 7500 bookings/s p50=2.8ms p99=7.9ms cpu=1482us aborted=0 sailing=0/s audited=586225 sync=333us longest_gap=28ms jvm_cpu=520us attempts=1.00 missed=0 cleaned=375 cold=7.4ms
XALOG_SINGLE_RESOURCE groups=4 zipf=0.7 threads=8x32: 15000 bookings/s p50=12.0ms p99=2949.1ms cpu=1008us aborted=0 sailing=0/s audited=1139339 sync=333us longest_gap=97ms jvm_cpu=385us attempts=1.02 missed=0 cleaned=415 cold=2949.1ms
POSTGRESQL groups=4 zipf=0.7 threads=8x16: 2550 bookings/s p50=33.3ms p99=497.7ms cpu=6153us aborted=15 sailing=0/s audited=203275 sync=295us longest_gap=48ms jvm_cpu=1592us attempts=1.00 missed=0 cleaned=0 cold=0.0ms
XALOG_SINGLE_RESOURCE groups=4 zipf=0.7 threads=8x32: 15991 bookings/s p50=5.5ms p99=329.7ms cpu=836us aborted=0 sailing=0/s audited=1215041 sync=509us longest_gap=40ms jvm_cpu=311us attempts=1.04 missed=0 cleaned=1161 cold=0.0ms
XALOG_SINGLE_RESOURCE groups=4 zipf=0.7 threads=8x32: 7500 bookings/s p50=2.9ms p99=10.7ms cpu=1512us aborted=0 sailing=0/s audited=588371 sync=509us longest_gap=22ms jvm_cpu=537us attempts=1.00 missed=0 cleaned=387 cold=10.0ms
XALOG_SINGLE_RESOURCE groups=4 zipf=0.7 threads=8x32: 14621 bookings/s p50=5.1ms p99=2687.0ms cpu=1054us aborted=0 sailing=0/s audited=1136031 sync=509us longest_gap=100ms jvm_cpu=407us attempts=1.02 missed=2014 cleaned=424 cold=2670.6ms
POSTGRESQL groups=4 zipf=0.7 threads=8x16: 2464 bookings/s p50=34.6ms p99=510.0ms cpu=6037us aborted=43 sailing=0/s audited=194105 sync=377us longest_gap=51ms jvm_cpu=1562us attempts=1.00 missed=0 cleaned=0 cold=0.0ms
```

The goal was five times PostgreSQL **at a p99 of 10 ms**. Only the saturated rate reaches that factor. At 7,500/s, 2.4 times PostgreSQL's best saturated rate, one run of three met the latency. A [short pinned run](jta-latency-causes.md) had 13 ms at 15,000/s, and did not predict these 3 s.

## One node

```text
0d4ad8fc: 166331 bookings/s, p50 5.247 ms, p99 17.919 ms, p99 to the commit point 10.239 ms, failed 0, node CPU 32.891 us, written 4411 B, sync 395 us, audit true
57aee5b8: 182168 bookings/s, p50 4.991 ms, p99 14.911 ms, p99 to the commit point 8.191 ms, failed 0, node CPU 30.757 us, written 4518 B, sync 263 us, audit true
0d4ad8fc: 206565 bookings/s, p50 4.447 ms, p99 12.735 ms, p99 to the commit point 7.039 ms, failed 0, node CPU 25.815 us, written 4385 B, sync 184 us, audit true
57aee5b8: 197519 bookings/s, p50 4.703 ms, p99 11.967 ms, p99 to the commit point 6.751 ms, failed 0, node CPU 28.441 us, written 4466 B, sync 186 us, audit true
0d4ad8fc: 186770 bookings/s, p50 4.671 ms, p99 18.047 ms, p99 to the commit point 9.791 ms, failed 0, node CPU 27.218 us, written 4405 B, sync 262 us, audit true
57aee5b8: 141613 bookings/s, p50 6.175 ms, p99 24.063 ms, p99 to the commit point 13.311 ms, failed 0, node CPU 35.535 us, written 4628 B, sync 239 us, audit true
```

The median is 2.5% below the previous release's, inside its range. That shows no gain, and is too noisy to exclude [the 11% loss](segment-ends.md) of short runs. One counter had 73,689 branches/s with syncs of 0.58 ms, against 115,760 for 0.2.0 on another day; we did not compare them in alternation.

## Production shape

Two groups, 9.5 million rows each, 128 MiB for each server, and eight JVMs. We chose that memory so that 30 times as much data would fit the disk.

| | Load | Bookings/s | p99, ms | Audit |
|---|---|---|---|---|
| xalog | 2,000/s | 2,000 | 14 | None |
| xalog | Saturated | 4,263 | 104 | None |
| PostgreSQL 18.6 | 300/s | 300 | 40 | Passed |
| PostgreSQL 18.6 | Saturated, twice | 1,332 and 1,223 | 395 and 348 | Passed |

**xalog's run failed.** In the saturated load, the kernel killed leaders at about 130 MiB of anonymous memory. Each group failed over once. One then lost its new leader too, and stopped, because the benchmark restarts no node. The next load committed nothing, so no audit ran.

The wrong guess was that 128 MiB would do, because a leader had 70 MiB in a smaller trial. It is far below the manual's rule, and [a node does not read its limit](bugs/memory-has-no-hard-bound.md). PostgreSQL's primaries had 3 MiB more for each connection. Repeat it with the script's defaults, on a disk of 360 GiB.

## Not measured on this build

| What | Latest figures |
|---|---|
| Narayana on single nodes, with two phases, or with default JVM flags | [Causes of latency](jta-latency-causes.md), [JTA measurements](jta-measurements.md) |
| Separate machines. 100 groups and the loss of JVMs never ran there | [A fleet under Narayana](fleet-under-narayana.md), [forty machines](forty-machines.md), [failover](failover-on-machines.md) |
| A group's peak against a node's, an idle prepare, bytes on the wire | [What bounds a group](group-limits.md) |
| Bursts, slow followers and slow leaders | [Recovery from a burst](burst-recovery.md), [a slow follower](slow-follower.md), [degraded leaders](degraded-leaders.md) |
| Exports, one cold connection, larger cold stores | [Scans](log-order-scans.md), [cold reads](cold-reads.md), [cold cleaning](cold-cleaning.md) |
| The pause of a fleet's snapshot or backup | [Snapshots](snapshots.md), [fleet backups](fleet-backup.md) |
| A feed's catch-up, and a restore's rate | [The change feed](change-feed.md), [restoring](restore.md) |
| A rack's restart | [The storm](storm.md) |
