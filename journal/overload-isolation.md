# Keeping an overload with the work that causes it

## Problem

After the [concurrency limit](congestion.md), bookings without a hot key queued behind those with one, a burst under Narayana showed no gain, and 16 processes committed half as much as one. Those figures came from six saturated cores.

## Method

*Idle* is a 32-core AMD EPYC VM with one disk and syncs of 0.3 to 0.4 ms, and *busy* is six cores of such a VM at a load average of 50 to 150, with the data on tmpfs. No build had LTO. Runs took 3 or 4 s with the Rust coordinator, and under 60 s with Narayana, so they rank options. Every audit passed. d0308445 has the variants behind variables, and 338a24c7 removes the losers.

The busy machine could not rank lock policies, so we first wrote a discrete-event *model* of the locks, turns, group commit, nodes' CPU and clients' limits. It was not kept.

## Bookings without a hot key

The queue was oldest first, and a hot key's retries are always the oldest. A client cannot tell whether a first attempt is hot, but a retry nearly always is. **So a retry queues as if it had begun 1 s later.** With strict priority, 4,096 in flight on spread conflicts lost 966 bookings in the model, whose retries never ran.

Idle, 16 processes, a deadline of 1 s in the open loops. The first run at 30,000/s had a busy host. Latencies are those of bookings without a hot key, of which `read-mostly.toml` has very few.

| Load | Order | Bookings/s | p50; p99, ms | Those refused | Hottest key's updates/s |
|---|---|---|---|---|---|
| `hot-keys.toml`, 30,000/s | Oldest first | 10,734, 15,310 | 504; 520, 151; 375 | 2,788, 0 | 151, 206 |
| | **Retries later** | 12,016, 15,912 | 20; 510, 7.6; 46 | 77, 9 | 136, 214 |
| `read-mostly.toml`, 10,000/s | Oldest first | 7,340, 9,378 | 502; 651, 117; 175 | 7, 0 | 17, 23 |
| | **Retries later** | 8,887, 9,717 | 8.8; 17, 5.4; 10 | 0, 0 | 23, 26 |
| `read-mostly.toml`, 512 in flight | Oldest first | 8,771, 9,948 | 37; 55, 29; 53 | 0, 0 | 20, 23 |
| | **Retries later** | 8,723, 9,605 | 5.8; 12, 4.5; 8 | 0, 0 | 21, 22 |

A refused attempt costs its other stores as much CPU as a booking. Once first attempts alone fill the machine, no order protects anybody: at 40,000/s, p99 was 173 and 610 ms.

| Other option | Result |
|---|---|
| Fewer conflicts count as congestion: a key is hot with two of 256 refusals | Our first guess. In the model, retries then saturated the CPUs: 2,101/s against 8,616 |
| More count: two of 4 | The model's best, and wrong. At 30,000/s, p50 was 506 and 46 ms, although the hottest key gained 30% |
| Every conflict counts | In the model, the best under saturation, but two processes lost 30% |
| A second limit for retries | In the model, p99 stayed above 100 ms |
| Congestion only while the hold time is inflated | It collapsed in the model, where that estimate lags |
| Readers wait 3 or 8 hold times | In the model, 10% and 60% fewer bookings: convoys across stores |

## A writer that was given up too early

The JTA benchmark aborted bookings 1 to 2 s into a timeout of 4 s. A writer that had waited for its turn and was refused again went to the end of the schedule, with less time left. Busy, four cold JVMs of 64 threads, closed loop:

| Rule | Aborted |
|---|---|
| Before | 49, 43 |
| Forget a schedule after 8 or 3 turns without a refusal, in case a stall had built it | 80, 53; 16, 44 |
| That, and a second chance at half of the remaining time | 13, 15. It would also keep every refused thread waiting |
| **Work that is 200 ms old and has over 1 s left returns without a turn** | 1, 0, 0 |

## Narayana

With 200 threads a JVM, the idle machine already met the target. The missing gain came from JVMs with 1,000 threads: they hold few locks, so they met too few conflicts, and their threads starved the compiler. Busy, two JVMs, goodput in a burst of 24,000/s for 15 or 20 s after a warm-up of 10 s:

| Threads | Limit | Bookings/s |
|---|---|---|
| 32; 200 | Conflicts only | 13,691; 8,662 |
| 1,000 | Conflicts only | 4,430, 7,104, 4,769, 4,435, 6,761, 5,623 |
| 1,000 | Also threads that wake 5 or 2 ms after their response | 4,937; 7,168, 7,326. The wrong guess: they woke after 0.3 ms, in attempts of 40 ms |
| 1,000 | Fixed at 32 | 10,294; 2,626 against 1,178 on a very busy host |
| 1,000 | Also a typical attempt of 3 times the baseline | 6,227, 8,384, 7,720 |
| 1,000 | Of twice the baseline | 9,658, 9,035, 10,037 |

A limit that follows latency [was rejected before](load-control.md#the-limit), because a slow disk would lower it. Here the baseline is the attempts' duration with at most 32 in flight, and latency never lowers the limit below that. A slowdown with another cause therefore becomes the baseline within about 40 attempts.

**It was removed nevertheless.** On the idle machine, one JVM of 400 threads on two groups with uniform keys committed 12,933 bookings/s with it, and 30,829 without. Group commit there gains throughput long after the latency has doubled. 338a24c7 has the rule. A signal of the JVM's own CPU saturation was not built.

One further run with a ratio of 3 ended with an exception from a one-phase commit. Its log was lost, and it did not recur in nine runs.

Idle, eight JVMs of 200 threads, four groups with TLS, a deadline of 1 s, one run each. The peak is the closed loop of 32 threads a JVM, which its hottest rows bound, so a burst that gives those up exceeds it.

| Build; peak | Burst | Goodput | p99 within 3x after the burst |
|---|---|---|---|
| e8805506; 14,120/s | Twice the peak for 12 s | 17,482/s | 1 s |
| | The same with 1,000 threads | 11,641/s | 2 s, but it had missed the base rate before the burst |
| | 2.1 times for 6 s, from 70%; every leader killed | 20,688/s | 2 s |
| With the latency rule; 12,624/s | Twice the peak for 30 s | 17,559/s | 1 s |
| | 2.1 times for 10 s, from 70%; every leader killed | 19,384/s | 2 s |
| | The same; one leader killed | 22,483/s | 7 s: p99 was 115, 83 and 42 ms against a limit of 40, and then 0.6 s for 2 s, which we did not explain |

On [separate machines](fleet-under-narayana.md) the backlog drained at 9,374/s, so the load was 80% of the remaining capacity, and a p50 of 25 to 30 ms saturated the hottest rows. The model recovers within 1 s at the fault-free latency.

## Sixteen processes

The rate is the hottest key's, so it follows the hold time. Idle, `hot-keys.toml`, 512 in flight.

| Variant | One process | Sixteen | Share | Hold times, ms |
|---|---|---|---|---|
| The model, with equal costs: the roofline | 12,778 | 11,212 | 88% | |
| tmpfs | 15,659 | 13,519 | 86% | 0.9, 1.0 |
| One shared disk | 10,332, 10,629 | 6,188, 6,748 | 62% | 2.2, 3.1 |
| With connections on as few threads as they need | 11,121, 11,452 | 7,539, 7,170 | 65% | 2.0, 2.9 |
| First attempt: longer turns, with 40% fewer retries | | 6,940 against 6,748 | | |
| Second attempt: decisions start no sync | | 6,402, 6,853 against 7,142, 5,499 | | |

So conflicts and deadlocks cost about 13 points, and the rest is the disk, on which eight nodes sync unbatched requests. In the model, refusals without a sync gained 7%, as [measured before](lock-policy.md#round-6-parked-requests-and-refusals-without-a-sync-again), and a retry that locks its refused store first lost 17%.

## The targets

[burst-recovery.md](burst-recovery.md#the-targets) has later results for the missed ones.

| Target | Result |
|---|---|
| A follower with half the disk speed stops nothing; a refill keeps p99 within 1.5x | Not measured again; see [slow-follower.md](slow-follower.md) and [refill.md](refill.md) |
| A slow or unreachable leader is replaced within 5 s | Met: a slow disk, pauses and no route, one run each |
| Twice the peak: 80% goodput, normal within 3 s | Met: 88% and 1 s in Rust, and above under Narayana with 200 threads. Missed with 1,000 threads on saturated CPUs, after two attempts |
| Bursts on shared locks fail no booking | Met: none failed, with 0.17 retries a commit |
| One slow store: others within 3x | Met: 1.2x |
| Sixteen processes commit 90% of one | Missed: 65%, against a roofline of 88% |
| A hot key fails only its own bookings, the others keep 25 ms, and it keeps half of its rate | Met at 20,000/s on e8805506 (17 ms), on `read-mostly.toml` (10 to 23 ms) and under Narayana at Zipf 0.99 (22 ms). Missed at 25,000/s, which is 3.4 times the peak: 69 and 79 ms, 20 and 31 other bookings refused, and 38% of the key's rate |
| The writers of a key that is always read progress | [Met](bugs/k44-hot-key-writers-starve.md#the-second-cause) |
| p99 is normal 3 s after a loss during a burst | Met for a zone, twice. Missed in the one run with one leader, and on separate machines |
