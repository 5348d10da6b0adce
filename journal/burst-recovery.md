# Recovery from a burst in which a leader is lost

## Problem

Under Narayana, p99 was normal 2 s after a burst in which every group lost its leader, but [7 s after one group did](overload-isolation.md#narayana), and 10 s after a zone's loss [on separate machines](fleet-under-narayana.md). Each was one run. The target is 3 s.

## Method

*Idle* is a 32-core AMD EPYC VM with one disk and syncs of 0.35 to 0.4 ms, and *busy* is six cores of such a VM at a load average of 50 to 500. No build had LTO. A copy of the JTA benchmark, which was not kept, repeated a burst every 9 to 14 s in one run, with the variants in turn, and printed each JVM's limit and attempts four times a second. Idle runs had eight JVMs, four groups with TLS, 9,500 bookings/s, three times that for 3 or 4 s, and a deadline of 1 s. They skipped the audit. A lost leader got SIGSTOP 1 s before the burst's end.

**Roofline.** The backlog is at most 0.5 s old. At 70% of the capacity it drains in 0.5 + 0.5 × 0.7 / 0.3 = 1.7 s, so the third second is the first normal one.

## What the trace showed

p99 of each second after the burst, in ms, with 200 threads a JVM and one silent leader. It was about 10 ms before.

| Variant | First burst | Second burst |
|---|---|---|
| 0c0c2340 | >999, 368, 20, 9 | >999, 28, 13, 27 |
| The silent store's branch goes first | >999 for 3 s, 499, 39 | >999 for 2 s, 342, 25 |
| That, and congestion counts four times while attempts take twice their minimum | 745, 15, 14, 15 | 651, 12, 20, 10 |
| That, eight times, and the limit doubles only after 400 ms | >999 for 3 s, 79, 37 | >999 for 2 s, 207, 233, 204 |
| The first, and a fixed limit of 16 | 593, 91, 13, 11 | 581, 55, 12, 8 |

- **The failover itself leaves nothing behind.** In the three bursts that we traced, the store served again after about 0.5 s, and each lost request failed once. We saw no orphans, and no connect timeout.
- In the slow recovery that we traced, the rate fell from 27,000 to 9,500 attempts/s for 1.5 s, at a constant number in flight. A burst without a fault had the same drop, for 5 s. So the machine had lost capacity.

A second run compared only the first two variants, in turn, and sampled the machine each second.

| Variant | p99 of the seconds after each of four bursts, ms | Seconds until it is about 30 ms or less |
|---|---|---|
| 0c0c2340 | >999, >999, 25, 23; >999, 89, 53, 26; >999, 13, 10, 11; >999 for 3 s, 33 | 2, 3, 1, 3 |
| **The silent store first** | >999, 421, 21, 9; >999, 20, 19, 12; >999, 91, 24, 20; >999, 15, 28, 41, 20 | 2, 1, 2, 1 |

Stolen time stayed at 3% or less. The two bursts with the lowest rate coincided with an I/O wait of up to 26%, against the usual 10%, and one of them followed a second in which over 1% of the bookings failed without any fault. So the probable cause of a slow recovery is the one disk, to which twelve members write 400 MB/s or more. That is a correlation, and the first run has no such samples.

The unexplained exception from a one-phase commit did not recur. The benchmark now keeps the logs of a failed run.

## A silent store

One suspicion was right, although four groups cannot show it: there, three quarters of the bookings use the lost store, and take every thread. Java orders a [slow store's](slow-store.md) branch first, by an average that only responses raise. A silent store therefore looked fast, and its bookings held prepared locks on healthy stores for the whole outage. A store without a stream, or without a response for 50 to 100 ms, now counts as the slowest.

Busy, eight groups on tmpfs, 1,500 bookings/s without a burst, twelve losses of one leader in one run. The bookings that did not use that store and took over 200 ms:

| Before | After |
|---|---|
| 65, 94, 36, 107, 39, 31 | 12, 5, 10, 8, 10, 9 |

The rest presumably met locks from before the detection.

## A thousand threads

Idle, without a fault. Goodput in bookings/s, and p99 of the seconds after the burst. The closed loop's peak was 12,624 and 14,120 on earlier days.

| Variant | First burst | Second burst |
|---|---|---|
| 0c0c2340 | 18,945; >999, 520, 19 | 23,404; >999, 75, 15 |
| Congestion counts four times, as above | 25,320; >999, 136, 10 | 18,114; over 500 for all 4 s |
| Eight times | 13,651; >999, 448, 19 | 16,076; >999, 305, 12 |
| A fixed limit of 24 | 24,961; 749, 201, 10 | 26,953; 745, 84, 10 |

The limit settles near 85 a JVM, where 24 would do, but no adaptive rule gained more than the noise, so none was kept. **Cold JVMs are the remaining miss:** after a warm-up of 20 s at the full rate, these still gave up over 1% of the bookings.

## Other keys beside a hot one

641161fa has two variants behind variables, and 62d83766 removes them. One triples a key's turns while its backlog exceeds 200 ms. The other lets the clients' limit tolerate three times the congestion.

Idle, `hot-keys.toml` at 25,000/s from 16 processes, a deadline of 1 s, three runs of 3 s in turn. Every audit passed.

| Variant | Bookings/s | p99 without a hot key, ms | Those refused | Hottest key's updates/s | Retries for each commit |
|---|---|---|---|---|---|
| Neither | 11,993, 11,173, 11,966 | 92, 119, 83 | 26, 38, 10 | 159, 138, 146 | 0.89 |
| Longer turns | 12,381, 12,396, 12,061 | 86, 80, 104 | 6, 3, 10 | 152, 157, 151 | 0.54 |
| A higher limit | 11,323, 11,418, 10,930 | 40, 38, 42 | 0, 0, 0 | 105, 112, 98 | 1.08 |
| Both | 12,232, 12,244, 12,300 | 24, 25, 29 | 0, 0, 0 | 144, 145, 151 | 0.55 |

So the other keys wait in the clients' limit, and both changes together about meet the target. **They are not released,** because we had no time to measure their costs: a higher limit admits more retries on [spread conflicts](congestion.md#where-to-limit-the-transactions-in-flight), is the wrong direction for a thousand threads, and longer turns [have aborted bookings](narayana-profile.md) near a key's capacity. Measure those three loads next.

## The failover's pause

Busy, one group on a disk, with uniform keys and 5,000 prepared branches. Every 9 s the leader got SIGSTOP, and 1.5 s later SIGKILL and a restart. The load was 70% of a peak measured just before. Both audits passed.

| Offered | Pauses, ms |
|---|---|
| 25,848/s | 618, 858, 669, 589, 611, 668, 629, **1,003**, 668, 610 |
| 49,495/s | 606, 490, 479, 459, 485, 521, 556, 573, 573, 661, 677, 594, 590, 679, 747, 663, 742, 662, 994, **1,303** |

The floor is 350 to 400 ms of detection, plus an election and a recovery of 50 ms each. The election waits for two writes of state files in a row.

- In the 1,003 ms, one of those writes took 422 ms, on a disk that other work saturated.
- During the last two faults the machine committed only 20,000/s, so the load was 2.5 times its capacity, and 1.2 million bookings never started. Each write took 30 to 50 ms, closing the follower 150 ms, and the first commit came 410 ms after the leader served.

We changed nothing. Both causes are the shared machine's.

## The targets

| Target | Result | Roofline | Attempts | Bound |
|---|---|---|---|---|
| p99 is normal 3 s after a silent loss in a burst | Met in five of six bursts with the released rule, at 1 to 3 s; one took 5 s. Not repeated on separate machines, or with a silent zone | 2 s | The silent store first; two weights of congestion; a fixed limit | The capacity that remains while the backlog drains |
| A burst from 1,000 threads: 80% goodput, normal within 3 s | Met twice, with 2 s. Missed before the burst, by cold JVMs | 2 s | [A latency rule and wake-up delays](overload-isolation.md#narayana); the weights above | The compiler's share of the CPU |
| Other keys keep 25 ms beside a key at 3.4 times its capacity | Missed: 83 to 119 ms; 24 to 29 with the unreleased pair | 7 to 10 ms, as in a closed loop | [Retries queue later; more conflicts count](overload-isolation.md#bookings-without-a-hot-key); the two above | The queue of the clients' limit |
| A failover takes at most 1 s | Met in 28 of 30 losses on a busy machine | 0.5 s | None | The latency of the disk |
| No flapping when all members are slow | 1 to 2 handovers a minute remain, and leave p99 within 9% | No handover | [A later handover, in two ways](degraded-leaders.md#when-every-member-is-slow-at-times) | A short delay looks like a fault until it ends |
