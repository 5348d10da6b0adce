# A saturated row should cost only its own bookings

## Problem

[At full size](full-size.md), bookings without a hot row had the same p99 of seconds as those with one. The goal: beside exclusive rows at twice their capacity, their p99 stays within three times that of uniform keys, and a burst's backlog drains in 2 s.

## Method

A 32-core AMD EPYC VM with one disk, builds without LTO, and runs of 4 to 18 s, which only rank options. Every audit passed. Java ran under `benchmarks/fleet` with its defaults: four groups, nine JVMs of 64 threads, and 1 ms between zones. Figures are runs in order, and the variants alternated.

## The trace

The JTA benchmark now divides each booking's time. With `--reads --rate 7500 --zipf 0.85`, each store's hottest row is offered about 300 updates/s, and the mean times were:

| Booking | Waiting for a thread, ms | For the concurrency limit | In attempts | Asleep between attempts |
|---|---|---|---|---|
| Without a hot row | 4,845 | 0.01 | 9.7 | 0.06 |
| With one | 4,886 | 0.01 | 13.8 | 321 |

So retries that slept until their turns held nearly every thread. Locks that a waiting booking holds on other rows played no part: the other bookings needed 1.00 attempts. Only 4 bookings were given up, because a full pool turns the open loop into a closed one, and the node's backlog then stays below its bound.

## Threads

| Option | Result |
|---|---|
| A shorter backlog in the node† | It would fail a batch job's bookings, which succeed today. Enough saturated rows still take every thread |
| The client infers the pool from its callers† | A full server and a batch job look alike |
| **The caller states its pool, and half of it may wait** | Below. The latest turn is refused, so another key's brief conflict is still retried. The Spring starter states the web server's pool |

| Reading first, 7,500/s | Committed/s | p99 without a hot row, ms | CPU in the JVMs for a booking, µs |
|---|---|---|---|
| Uniform keys | 7,505; 7,500; 7,499 | 28; 29; 24 | 822; 949; 969 |
| Zipf 0.85, before | 2,396; 2,030; 2,243 | 9,568; 8,716; 8,454 | 1,708; 2,971; 2,388 |
| Zipf 0.85, after | 6,035; 5,774; 5,824 | 38; 889; 1,122 | 1,247; 1,759; 1,701 |
| The same at 3388e338, after a warm-up of 30 s, not alternated | 6,091; 6,008; 5,950 | 48; 45; 51 | 1,208; 1,276; 1,330 |

No booking without a hot row failed. **The goal is met in the four runs with a warm-up of 20 s or more, and missed in the two with 15 s.** The former left 18% of the cores idle. In the latter the JVMs took 40% more CPU time, presumably to compile, and bookings waited a mean of 108 and 121 ms for a thread.

| A threefold burst of 5 s from 5,000/s, Zipf 0.7 | p99 without a hot row, ms | Bookings that failed | Seconds until p99 is normal |
|---|---|---|---|
| Before | 639; 1,294; 553 | 0; 0; 0 | 2; 3; 2 |
| After | 618; 397; 23 | 2,812; 2,480; 491 | 3; 3; 1 |

**That was the cost of this first version:** a burst's hot bookings failed where they used to wait, and the backlog drained no sooner. A refused booking's turn stays reserved in the node, so those that do wait sleep longer than the key needs. Telling the node the longest turn that the caller would accept was not built.

Cold JVMs paid too. At 4,000/s, 964 to 1,280 bookings failed with the warm-up, against 62 to 81 in 4f113357. That build had other changes as well.

### Only a lasting backlog

A model tester changed that. A burst's excess has to be somewhere: either it fails, or it holds threads and delays the other requests. Its start looks like that of a lasting excess, so only time tells them apart.

| Option | Result |
|---|---|
| A larger share of the threads† | The burst above refused 55 to 312 bookings in each JVM of 64 threads |
| The server states how long its requests queue† | That is the harm itself, but the servers' pools do not report it alike |
| Time above the limit† | Refusals keep a pool at the limit, so they would end their own cause |
| The limit applies after 10 s in which over a quarter of the threads wait | The burst below took 11 s to drain, and lost its last bookings |
| **After 15 s** | Other time counts against it, so that neither a brief gap resets it nor rare bursts add up |

The runs had two groups and three JVMs on 8 cores of a busy VM, with data in tmpfs, reads, and Zipf 0.9 over 50,000 rows. All used the same new nodes, and every audit passed. Each figure is one run, and the variants did not alternate.

| A threefold burst of 5 s from 550/s | Failed, without and with the warm-up | p99 without a hot row, ms |
|---|---|---|
| The client of `4f113357` | At most 2; 2 | 3,342 |
| The limit at once | 1,808; 1,997 | 631 |
| After 10 s | 176; 179 | 3,211 |
| **After 15 s,** twice | 0; 4, and 0; 4 | 1,950 and 1,630 |

At a lasting 1,500/s and after 38 s, that p99 was 38 ms while 625 bookings failed, against 15 ms and 297 with the limit at once. **The cost is that a lasting excess delays other requests as in `4f113357` for 15 s, and until their queue has drained.** So the tables above now need a longer warm-up. They were not repeated, nor was the run at 4,000/s. A burst's p99 is normal only 5 to 6 s after its end, which is the time that the hot row needs for its backlog.

Python has the same rule, with tests and no measurement.

## The concurrency limit

Rust's retries hold no thread. There, other keys [waited in the clients' limit](burst-recovery.md#other-keys-beside-a-hot-one). `xalog-harness bench` ran `hot-keys.toml` at 25,000/s from 16 processes, which is 3.4 times its peak, with a deadline of 1 s.

Our first guess was that attempts in the coordinator's key queues held the permits. Exempting them gave a p99 of 93 ms against 78, and 19 against 11 from one process, in one run each. The commit "Try counting no attempt in a key queue toward the concurrency limit" has it, and the next removes it.

The cause was the node's test for a hot key, which needs two of its last 16 refusals. Among many saturated keys, most fail that, and count as congestion. **A key whose turns reach beyond eight hold times now counts as hot too.** In the first of these runs, the host withheld a sixth of the CPU time.

| | Before | After |
|---|---|---|
| p99 without a hot key, ms; uniform keys had 85; 18; 20 | 557; 281; 208 | 631; 34; 42 |
| Those refused | 5,284; 64; 62 | 1,042; 0; 0 |
| The hottest key's updates/s | 48; 136; 121 | 74; 125; 104 |
| [Spread conflicts](congestion.md), 4,096 in flight, bookings/s | 5,612; 15,818; 13,498 | 5,617; 15,170; 12,718 |
| `read-mostly.toml`, 512 in flight, bookings/s | 6,074; 7,915; 6,488 | 3,669; 7,112; 6,108 |

It may cost the last three rows 4 to 14%, which is less than their runs differ.

## What remains

A row's excess is refused only after a first attempt, which costs its stores a round and a rollback. A client that remembered saturated keys could refuse it for nothing. [The bug](bugs/hot-key-delays-other-keys.md) stays open for that.
