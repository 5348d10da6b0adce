# The writers of keys that many branches read can starve

Status: fixed
Scripts: none (K44)

- **Found by:** a model developer, while comparing [lock policies](../lock-policy.md).
- **Symptom:** with `workloads/read-mostly.toml` beyond its capacity, the hottest keys took 0 to 2 updates a second. Nothing is lost, but `xalog.proto` says that older work goes first, so that none starves.
- **Cause:** two, each shown by a test. A writer under a retry helper waits for at most eight of the node's hold times, so it never outlasts overlapping readers that hold longer. Refused readers take turns in the writers' schedule, so a writer is told to return after its deadline.
- **Attempts:** 9f947df let the wait grow with the time for which later work had overtaken the writer, and gave readers no turns. 8df5035 kept only the longer wait. Each passed its tests and made the real workload worse, so both were undone. The likely reason is that a waiting writer keeps its other keys, on other nodes too, and blocks every later reader.
- **Test:** `a_retrying_writer_gets_a_key_that_slow_readers_always_hold` and `refused_readers_leave_the_turns_to_the_writers` in `xalog-engine/tests/engine/contention.rs`. Both pass.

`read-mostly.toml` from 16 processes, in alternating runs of 10 s on a 32-core AMD EPYC VM, built without LTO. Each attempt is under its own base.

| Build | 512 in flight: bookings/s | Hottest key's updates/s | Gave up | 9,000/s for 1 s each: updates/s | Gave up |
|---|---|---|---|---|---|
| Base | 9,399, 8,282, 8,864 | 21.5, 17.7, 19.9 | 33, 101, 41 | 2.6, 1.8, 11.0 | 5,785, 13,492, 2,839 |
| 9f947df | 2,937, 2,327, 2,988 | 7.7, 6.4, 7.9 | 0, 0, 0 | 2.0, 2.0, 1.9 | 20,322, 19,679, 19,596 |
| Base | 8,245, 9,549, 8,594 | 18.6, 22.5, 19.5 | 31, 49, 64 | 4.4, 2.2, 4.0 | 14,656, 8,664, 9,104 |
| 8df5035 | 4,145, 6,659, 6,610 | 8.5, 13.7, 12.8 | 143, 152, 211 | 1.4, 24.0, 13.0 | 17,876, 9, 6,115 |

In the closed loop, 9f947df did end the failures, at a third of the throughput. At the fixed rate it tripled them.

## A third attempt

| Change | Result |
|---|---|
| A conflict between a reader and a writer counts as [congestion](../congestion.md), even on a hot key | Kept. It is the whole measured gain: fewer readers overlap |
| An old writer waits longer, but a node grants one such wait at a time, for an eighth of the time | Kept. It fixes the first cause. In pairs of runs it cost between -16% and 16%, except in two during which the host slowed sharply |
| A refused reader takes no turn beyond 32 hold times (c2a5e8e3) | Removed. It fixed the second cause's test, but lowered goodput at a fixed rate, and gave the hottest key no more updates |

The same workload with 100,000 keys on tmpfs, in alternating runs of 4 s on six cores of that VM, beside a load average of about 80. The kept pair has one run of its own in this series.

| Build | 512 in flight: bookings/s | Hottest key's updates/s | p99, ms | 2,500/s for 1 s each: bookings/s | Updates/s |
|---|---|---|---|---|---|
| 24cc62ff | 728, 897, 941 | 0, 1, 1 | 4,686, 3,736, 3,686 | 1,190, 1,466, 1,667 | 0, 0, 0 |
| Congestion alone | 828, 1,046, 1,160 | 2, 4, 4 | 2,310, 1,647, 1,573 | 1,222, 1,349, 1,548 | 2, 3, 1 |
| All three | 828, 972, 1,292 | 4, 4, 6 | 2,179, 1,786, 1,303 | 863, 1,355, 1,110 | 0, 0, 0 |
| The first two, against 24cc62ff | 1,330 against 1,104 | 6 against 1 | 1,229 against 3,441 | | |

The price is that bookings without a hot key queue too: their p99 in the closed loop rose from 54 to 107 ms to 216 to 330.

## The second cause

Since [first attempts pass retries](../overload-isolation.md#bookings-without-a-hot-key), the clients' queues pace refused readers, and they take no turns. On an idle VM, in two runs of 3 s from 16 processes:

| Readers take turns | 512 in flight: bookings/s | Hottest key's updates/s | p99, ms | 10,000/s for 1 s each: bookings/s | Updates/s |
|---|---|---|---|---|---|
| Yes | 8,723, 9,605 | 21, 22 | 506, 393 | 8,887, 9,717 | 23, 26 |
| No | 8,581, 9,699 | 25, 28 | 295, 238 | 9,307, 9,362 | 23, 24 |

The workload offers that key about 25 updates a second at these rates. A writer still misses a short deadline if first attempts alone overload the nodes, as other bookings then do.
