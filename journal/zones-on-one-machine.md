# The main job with 1 ms between zones

## Questions

[At full size](full-size.md), exclusive rows bounded the fleet. Do [field updates](field-updates.md) keep 70% of the uniform rate at Zipf 0.99? What did the other changes since 4f113357 gain, and what is the next bottleneck?

## Method

`benchmarks/fleet run` with its defaults: four groups of three with TLS, nine JVMs of 64 threads under Narayana, and 1 ms between zones. Release builds with LTO of ba9b8bbf, which has no follower confirmation yet, and of 4f113357 with its own jar.

One AMD EPYC VM of 32 cores with one disk ran nothing else, but its host had other tenants. Each row is **one run** of 60 s after a warm-up of 20 s, in the order of the table. So a difference of a tenth between two rows is not established. The cleaner ran in each, and every audit passed.

## Runs

| Load | Bookings/s | p50, ms | p99, ms | CPU in JVMs; servers, µs | Aborted* | Idle sync, ms | Stolen CPU time |
|---|---|---|---|---|---|---|---|
| Exclusive, Zipf 0.7, 5,000/s | 5,000 | 9.0 | 26 | 838; 1,191 | 975 | 0.54 | **13%** |
| Field updates, uniform, saturated | 20,211 | 26 | 66 | 287; 543 | 0 | 0.76 | **8%** |
| Field updates, Zipf 0.99, saturated | 23,372 | 22 | 59 | 284; 481 | 0 | 0.64 | 3% |
| Exclusive, uniform, saturated | 27,380 | 18 | 54 | 235; 391 | 0 | 0.57 | 0% |
| 4f113357: exclusive, Zipf 0.7, saturated | 14,427 | 6.7 | 1,360 | 470; 737 | 82 | 0.30 | 1% |
| Exclusive, Zipf 0.7, saturated | 14,878 | 6.3 | 1,163 | 419; 663 | 38 | 0.73 | 0% |
| Field updates, Zipf 0.7, saturated | 25,614 | 20 | 55 | 251; 453 | 0 | 0.84 | 0% |
| Exclusive, Zipf 0.99, saturated | 1,729 | 5.9 | 2,195 | 1,579; 2,740 | 21 | 0.37 | 0% |
| 4f113357: two phases, saturated, 20 s† | 5,874 | 27 | 2,654 | 1,373; 1,095 | 452 | 0.38 | 0% |
| Two phases, saturated, 20 s† | 7,796 | 23 | 1,786 | 1,065; 813 | 62 | 0.40 | 0% |

\* With the warm-up. All 975 of the first row were in it; [the limit on waiting threads](saturated-rows.md) has changed since. † Exclusive, Zipf 0.7. These only rank the builds.

- **Field updates meet the goal.** The host disturbed their uniform run, so the ratio to it, 116%, means nothing. At Zipf 0.99 they keep 85% of the best uniform run, which is the exclusive one. That is 13.5 times the rate of exclusive rows at the same skew. No booking waited for a lock.
- They cost a booking 12% more CPU time than exclusive updates without conflicts: 704 against 626 µs in the undisturbed runs.
- With one phase and exclusive rows, the rate is that of 4f113357, because the hottest row bounds both. A booking takes 10% less CPU time.
- Two phases rank a third above 4f113357, with 24% less CPU time.

## Where the time goes

| | Exclusive, Zipf 0.7, 5,000/s | Exclusive, uniform, saturated | Field updates, Zipf 0.99, saturated |
|---|---|---|---|
| xalog | p50 9.0 ms, p99 26 ms, 2,029 µs of CPU | 27,380/s, 626 µs | 23,372/s, 765 µs |
| [The roofline](../docs/benchmarking.md#the-roofline) | p50 2.8 ms, p99 4.9 ms, 932 µs | 97,942/s, 51 µs‡ | The same |
| Ratio | 3.3; 5.3; 2.2 | 3.6; 12 | 4.2; 15 |
| A leader's mean request, ms: median; last of four | 2.55; 2.55 | 6.02; 6.09 | 6.33; 6.39 |
| Its mean sync, ms | 1.15; 1.15 | 2.70; 2.72 | 2.73; 2.74 |
| Its cores; a follower's; a JVM's | 0.93; 0.28; 0.46 | 1.74; 0.45; 0.72 | 1.88; 0.45; 0.74 |
| Its threads waiting for a core | 0.28 | 1.55 | 2.00 |
| A request: its own sync; followers; locks; computing or waiting for a core | 44%; 50%; 3%; 3% | 63%; 31%; 1%; 5% | 61%; 32%; 0%; 6% |
| The cores: computing; kernel; stolen; idle with disk I/O; idle | 16%; 20%; 13%; 11%; 40% | 38%; 23%; 0%; 15%; 24% | 41%; 21%; 3%; 14%; 22% |

‡ 5 s before the uniform run with field updates. The relay's 2 to 2.5 cores are not in the CPU times.

No leader was a straggler: they differ by about 1%. At 5,000/s, bookings without a hot row had a p99 of 22 ms, so locks do not make that tail. The stolen time probably does much of it: the saturated run at Zipf 0.7 had a lower p50 at three times the rate.

## The next bottleneck

Without conflicts, **the twelve members wait for the disk that they share.** A sync takes 2.7 ms instead of 0.6, a request spends 94% of its time waiting for its own or for a follower's, and 39% of the cores are idle. The loop has only 576 threads, so that latency sets the rate. Members with disks of their own do not have this limit, and it is no reason for a change.

Behind it is CPU time: 626 µs for a booking would fill 30 cores at 48,000/s, which is an extrapolation, and half of the roofline's rate. The leaders have 254 µs of it, the followers about 130 and the JVMs 235. A booking takes a mean of 21 ms and a request on a leader 6; the time outside the leaders was not divided further.

With exclusive rows and skew, the hottest row remains the bound: at Zipf 0.99, 70% of the cores were idle.

## A single node

[An earlier series](field-updates.md#cost-for-other-workloads) suggested that a saturated node commits a tenth less than 4f113357. Builds without LTO ran `single-node.toml` on tmpfs for 6 s, with three cores for the node and the same generator for both, while other jobs loaded the VM. Figures are ba9b8bbf's branches/s over those of 4f113357.

| Method | Ratios | Median |
|---|---|---|
| In alternation, a million rows | 0.92; 0.80; 1.03 | 0.92 |
| Both at once on neighbouring cores, which they swapped for each run; 200,000 rows | 0.99; 1.18; 1.30; 0.96; 0.97; 0.94 | 0.98 |

4f113357's own runs differed by up to 41%, so neither series can show a tenth. `perf` found no cause in the third alternating pair. Of 100,000 samples, the lock request had 517 against 408, and no function outside the kernel's scheduler and interrupts grew by more than 200. Nothing was changed. tmpfs is also a poor test: it refuses non-blocking reads, and the `tokio-rt-worker` threads, which presumably ran those reads, took 27% of the samples in both builds.

**Release builds on an otherwise idle VM show no such loss.** They ran [the manual's command](../docs/performance.md#one-node) on the disk for 15 s, which only ranks them. The builds alternated, a sync took 0.19 to 0.29 ms, and every audit passed.

| Build | Branches/s | p99, ms | The node's CPU time for a branch, µs |
|---|---|---|---|
| 4f113357 | 164,917; 181,916; 176,614 | 11.2; 9.9; 10.6 | 30.7; 28.5; 28.7 |
| 44bf9cb9 | 176,735; 166,802; 178,417 | 9.9; 10.8; 10.3 | 30.1; 30.6; 29.3 |

The median rates are equal. The median CPU time is 5% higher, which is within the range of 4f113357.
