# The tail of a JTA booking, and the depth of a lock's queue

## Problem

Under Narayana, four nodes committed 31,000 bookings/s, but kept a p99 of 10 ms only up to 15,000. The suspects were the JVM's collector, compiler, wake-ups and TLS.

## Trace

Four JVMs of 64 threads recorded each booking's latency, attempts and hottest row, at Zipf 0.7, on an otherwise idle 32-core AMD EPYC VM with syncs of 0.4 ms and nodes built without LTO. The nodes changed their [policy](lock-policy.md) every 2 s, so each row is one run of 24 s, and a backlog can pass to the next column. Cells are the p99 in ms, and the share of bookings that were retried.

| Waiters; a younger waiter's hold times | 1; 1 (before) | 1; 3 | 2; 3 | 4; 6 |
|---|---|---|---|---|
| Nodes, 28,000/s, Shenandoah | 82; 6.4% | 50; 4.5% | 39; 2.5% | 60; 1.5% |
| Nodes on tmpfs, 28,000/s | 202; 6.7% | 233; 5.3% | 168; 3.7% | 32; 1.2% |
| Groups with TLS, 5,000/s | 28; 1.1% | 18; 0.4% | 10; 0.02% | 11; 0 |
| Groups with TLS, 10,000/s | 26; 2.4% | 20; 1.5% | 16; 0.5% | 18; 0.1% |

Two more runs on nodes, with G1, fell behind under every policy: one at 28,000/s, and one at 20,000/s on a busy host. In the first row, the best second had a p99 of 21 ms before, and 11 with four waiters.

- **Retries are the tail.** A retried booking took a median of 16 ms or more, and over 1% were retried. A waiter gave up after the 20th percentile of the hold time, which most holders exceed.
- **Each store's hottest row is the roofline.** 1.1% of bookings use it, so at a hold time of about 2.8 ms it permits 32,000/s, and is 85% busy at 28,000/s. Only a faster vote raises that.
- **G1 paused for a median of 9 to 18 ms,** every 2 to 5 s in each JVM, which meanwhile keeps its locks.
- On groups, bookings without a hot row had a p99 of 13 ms at 10,000/s, so no lock policy reaches 10 ms there.

## Options

Longer queues lose where deadlocks are common. These are bookings/s of `xalog bench --processes 8` in three alternating runs of 4 s on six cores of a busy VM, so they only rank options. Every audit passed.

| Four waiters and seven more hold times | `one-key.toml`, 128 in flight | `small-table.toml`, 256 | `hot-keys.toml`, 512 |
|---|---|---|---|
| Never | 498, 391, 481 | 5,105, 6,468, 5,727 | 3,822, 4,734, 1,421 |
| Always | 73, 39, 56 | 1,921, 3,310, 3,873 | 2,744, 3,302, 435 |
| While their timeouts take under an eighth of the time | 394, 302, 221 | 3,770, 5,991, 5,882 | 4,128, 3,970, 3,672 |
| Never, in a second series | 625, 422, 557 | 8,743, 4,768, 7,591 | |
| **While conflicts are rare** | 464, 891, 540 | 7,815, 6,129, 8,921 | |

A budget of time was the wrong guess: it keeps trying long waits where they always fail. `ConflictBudget` earns one unit for each commit, and spends 8 on each wait or refusal, and 512 on a long wait's timeout. A deadlock needs a holder that waits elsewhere, so its probability follows the share of branches that wait. The second cost covers a few keys that deadlock among much other traffic. The budget is the node's, so one overloaded key restores the earlier policy for all.

`6fc8198a` selects never or always with `XALOG_LONG_WAITS`. The trace and the budget of time were not kept.

## Result

On the idle VM, the client of `295687de` with short queues alternated with that of `6fc8198a` with the budget, on the same nodes. Each run measured 8 s at 24,000 bookings/s, after 12 s of warm-up, and every audit passed. The host was busy in the first.

| | p50, ms | p99, ms | Median G1 pause, ms |
|---|---|---|---|
| Before | 4.0, 2.7, 2.8 | 51.2, 12.9, 14.5 | 16, 12, 13 |
| After | 2.6, 2.4, 2.3 | 11.1, 10.6, 10.3 | 9, 9, 8 |

The later client also has [shorter collections](java-client-cpu.md#a-second-profile) and the concurrency limit, so this does not isolate the budget. It aborted two bookings in its first run, whose count includes the warm-up. The target of 30,000/s at 10 ms is missed.
