# What bounds a booking under Narayana

## Problem

Four groups with TLS saturated at about 16,000 bookings/s on 17 of 32 cores, and had [a p99 of 11 to 13 ms](jta-measurements.md) at 10,000/s.

Eight JVMs of 32 threads recorded each booking's latency, attempts and hottest row, beside their safepoints, the nodes' metrics and each thread's time in the run queue. Each row below is **one run** of 6 to 19 s after a warm-up of 11 to 16 s, on an otherwise idle 32-core AMD EPYC VM with one ext4 disk, idle syncs of 0.27 to 0.50 ms, JDK 17 and nodes built without LTO. None is a published figure. The nodes are those of `0c0c2340`, or of `678046d3` where marked *. The JVMs had `-XX:+UseSerialGC -Xmn128m`, unless noted. Every audit passed. The trace was not kept.

## Saturation

| Groups with TLS | Bookings/s | Its hold time, ms | p50 without a hot row | Mean vote in the leader | Mean sync | Host's delay, s |
|---|---|---|---|---|---|---|
| Disk | 20,996 | 4.3 | 4.4 | 3.3 | 1.1 | 1 |
| Disk, busy host * | 12,870 | 7.1 | 6.6 | 5.9 | 2.1 | 34 |
| tmpfs | 19,285 | 4.7 | 5.7 | 2.6 | 0.01 | 1 |

1.1% of the bookings use each store's hottest row, and the third column is the hold time at which that row permits the rate. It is about one ordinary booking's latency, so **the row is always locked, and the idle cores cannot help.** On the disk, a vote takes about three syncs of a device that twelve logs share, and that writes 840 MB/s.

The wrong guess was that a faster disk alone would raise the rate. On tmpfs the leaders wrote five times as many batches, the nodes took 1,000 µs for a booking instead of 550, and threads waited for a core for as long as they ran.

## The tail

Cells are the percentage of all bookings that took over 10 ms, under the first cause that applies. A p99 of 10 ms permits 1 in all. *Pinned* gives each JVM two cores, and each store three or four.

| Load | p99, ms | Own JVM paused | No free thread | Retried | Hottest row | Next 79 rows | Other rows | Host's delay, s |
|---|---|---|---|---|---|---|---|---|
| Groups, 15,000/s, pinned | 13.2 | 0.38 | 0.01 | 0.12 | 0.64 | 0.81 | 0.60 | 4 |
| Groups, 15,000/s, tmpfs | 26.4 | 0.96 | 1.20 | 0.26 | 0.67 | 2.01 | 2.58 | 15 |
| Nodes, 30,000/s | 76.8 | 1.46 | 17.24 | 1.33 | 0.47 | 2.09 | 2.65 | 1 |
| Nodes, 30,000/s, pinned | 34.8 | 0.58 | 4.06 | 1.62 | 0.58 | 2.47 | 3.12 | 1 |

No cause dominates on groups: hot rows have 60% of the slow bookings, and a pause also delays the waiters of other JVMs. Three runs at 15,000/s without pinning met a busy host, with delays of 64 to 99 s. Their syncs took 1.5 to 2.0 ms instead of 0.9, and their p99 was 172 to 2,245 ms. That rate is thus near the limit of this machine.

On nodes, 6.6% of the votes took over 5 ms, although only 0.2% of the timed syncs exceeded 3.2 ms. That led to [the stall at each segment's end](segment-ends.md), which is fixed. The fix was not measured under Narayana in these runs.

## Attempts

### Garbage collection

A young collection copies the objects of the JVM's start up to 15 times. `-XX:MaxTenuringThreshold=1` ends that, so the manual now recommends it.

| Collector, on groups | Mean young collection, ms |
|---|---|
| Serial, in five runs | 7.6 to 14.3 |
| Serial with that option, in two runs on a busy host * | 2.1, 2.5 |
| ZGC with one concurrent thread, on a busy host * | Pauses of at most 1.5 at the 99th percentile |

The warm-ups were short, which favours the option: after 15 collections, Serial is as fast without it. The busy host hid any effect on the p99, and ZGC's run fell behind.

An allocation profile had no source above 7%: the request's buffer had 6.2%, and Narayana's `SynchronizationImple.toString` 5.4%. Nothing was changed there.

### Commits from the event loop

A lock is also held while the event loop wakes the caller, and the caller the loop. A caller waited for a core for 0.12 to 0.19 ms at each wake-up. `dc0ab502` has two variants as a patch, which lacks the handling of read-only votes, and `d324fbe1` removes it. All JVMs changed the variant every 400 ms in the saturated run on the busy host.

| The commits are sent | Bookings/s, each with a standard error of 1,400 | p50, ms |
|---|---|---|
| **By the caller** | 12,947 | 6.9 |
| By the loop, at the last vote | 12,449 | 7.1 |
| The same, and the caller wakes after the writes | 12,846 | 7.2 |

The expected gain of 5 to 8% is below that run's noise, and [an earlier trial](java-client-cpu.md#options) showed none either. It would move a decision to another thread, so it stays out.

### Pinning

The VM's scheduler packs threads onto few cores. Pinning cut the JVMs' CPU time on nodes from 303 to 257 µs, and the p99 as above. The benchmark has no such option, because JVMs and stores normally have their own machines.

## Two phases

Four JVMs of 8 threads committed 5,064 bookings/s with [the thin channel](java-transport.md), at a p50 of 6.0 ms. A vote took 1.0 ms in the node, with syncs of 0.49 ms, and a booking has four such steps in series. The target needs 4.6 ms. 64 threads were not run again.

## The production shape

`benchmarks/jta/production-shape` had run only at toy size.

| Problem | Change |
|---|---|
| A cold audit of 1.3 million rows took 95 s | It lifts the memory limits, caches the leaders' files, and scans eight ranges: 43 s for 4.7 million |
| A new store has no dead data, so the cleaner would not run for minutes | `--dead-data=40` overwrites an evenly spread 40% of the rows |
| The preload wrote one batch at a time, under the memory limit | Six batches, or `COPY FREEZE` before PostgreSQL's index and standbys. The limits apply afterwards, to evicted files |
| Each run needed a preload | `--rate` takes a list |
| 128 backend processes might not fit a small limit | A PostgreSQL primary gets 3 MiB more for each connection, which favours it |

PostgreSQL's `max_wal_size` is 40% of the data, like xalog's dead data. In a small shape that causes frequent checkpoints, which favours xalog.

Two groups with 128 MiB for each server and 9.5 million rows take 46 GB. That is less memory than [the manual's rule](../docs/deployment.md#memory); in a smaller trial, a leader had about 70 MiB of anonymous memory. **That shape did not finish within a timeout of 330 s** on a busy host, and its output was lost. Half as many rows passed the audit on a VM with a load average of 75, with the cleaner running: the preload took 91 s, and the audit 43. Both groups changed their leader there for a CPU delay. PostgreSQL ran only with 630,000 rows.

## Targets

| Target | Result | Roofline | Attempts | What bounds it |
|---|---|---|---|---|
| Nodes: 30,000/s at a p99 of 10 ms | Missed: 35 and 77 ms before the fix of the segments' ends; 10.9 ms at 22,000/s | One sync and the wake-ups hold the row for 0.6 ms, which permits 150,000/s. The target needs 2 ms | [Longer queues](lock-queue-depth.md); [one event loop](java-client-cpu.md); [the thin channel](java-transport.md); pinning | An ordinary booking takes 2.9 to 3.7 ms, so the hottest rows are saturated |
| Groups with TLS: 15,000/s at 10 ms | Missed: 13.2 ms, pinned | With idle syncs, a hold of about 1.2 ms permits 75,000/s | The same; [sending ahead](commit-path.md); the collector's option; commits from the loop | A hold of 3.6 ms keeps the hottest rows 60% busy; twelve logs share one disk |
| Groups with TLS: 5 times PostgreSQL | 20,996/s on a quiet host and 12,870 on a busy one, against [3,165 to 3,418](jta-measurements.md) in other runs with the default collector. Only a paired run decides | The same | The same | The hottest row |
| 500 µs of CPU time on nodes | [481 µs](jta-measurements.md) at saturation; 549 pinned and 641 unpinned at 30,000/s | 170 µs, plus the JVM's six writes | One event loop; the thin channel; [fewer request threads](thread-packing.md) | Wake-ups, with small batches |
| Two phases, 8 threads: 7,000/s | Missed: 5,064/s | Four syncs of 0.35 ms permit 23,000/s | [Zeros and reserved ranges; three syncs; all commits at once](java-two-phase-cost.md) | Four serial steps of 1.5 ms. Three were unsafe |
| Two phases, 64 threads: 20,000/s | Missed: 12,500/s, before the thin channel | The hottest row, held for three syncs of 0.35 ms, permits 87,000/s | The same | A hold of 7 ms |
