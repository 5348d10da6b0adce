# Overload control from many processes

## Problem

Two loads that should only have cost time cost nearly everything.

| Load | Symptom | Cause |
|---|---|---|
| Twice the peak for 30 s, with a deadline of 1 s | Goodput was 8% of the peak, and p50 was 25 s after the load had halved | A coordinator's window queued oldest first for `request_timeout`, so it served only work whose deadline had passed |
| A burst on skewed keys with shared locks, from eight processes | 2.3 retries for each commit, 40% of the peak, and failed bookings | The whole backlog was in flight. Conflicts grow with its square, and retries kept it there |

## The deadline

Work leaves a client's queue after half of its remaining time, and is not retried. Admitted work then has time to finish, and a backlog is never older than half a deadline. Retrying it would not do: a retry keeps its
age, so it would pass all others with almost no time left. We did not build newest-first service, which would lower p50 during the overload but give up the order that keeps retries from starving.

## Where to limit the transactions in flight

7771e9d9 has both designs, and 8d0c6332 removes the first.

- **In the node** (`XALOG_SHED`). It refuses a share of new branches, which it adjusts to hold the share that meets congestion at a target. Every node refuses by the same hash of the global transaction ID, so that siblings are refused together. No client has to change.
- **In the clients** (`XALOG_INCREMENT`). The node sets `Error.is_congested`, and each retry helper limits its attempts in flight.

`quote-and-book.toml` with 10,000 keys, Zipf 0.5, ten reads and two updates; 4,096 in flight from eight processes; eight nodes on tmpfs. Each cell is one run of 5 s on six cores of a busy 32-core AMD EPYC VM, without LTO. **Runs differed by a factor of two, so only the retries rank the variants well.**

| Variant | Bookings/s | Retries for each commit | Failed |
|---|---|---|---|
| No control | 2,559 | 2.34 | 255 |
| The node, with a target of 4%; 10%; 20% | 1,123; 3,158; 3,031 | 7.78; 3.64; 2.93 | 50; 17; 252 |
| The clients, with an increment of 0.02 | 7,911 | 0.07 | 0 |
| 0.05 | 7,386, 10,246 | 0.12, 0.11 | 0 |
| **0.1** | 7,025 | 0.22 | 0 |
| 0.25 | 6,931 | 0.51 | 0 |

The node's refusals replace conflicts one for one, and each still costs the client an attempt. A client's queue costs nothing. We took 0.1 over 0.05 because a saturated Narayana benchmark with 64 threads meets congestion in 2.5% of its attempts, and a trace showed that 0.05 then set a limit every few seconds.

## The signal

[An earlier limit](load-control.md#the-limit) failed because a client cannot tell which conflicts a lower load would prevent. The node can.

| Conflict | Congestion? | Why |
|---|---|---|
| It is between writers, and its key had another of the node's last 16 refusals | No | A hot key conflicts at any load, and its turns already pace it |
| It is between a reader and a writer of such a key | While readers refuse writers | We first excluded it too, and [the writers starved](bugs/k44-hot-key-writers-starve.md#a-third-attempt) as before. Counting every one [throttled other keys](bugs/hot-key-throttles-other-keys.md) |
| The holder is older than 200 ms and eight hold times | No | It has stalled |
| The holder is a range lock | No | Its age is unknown. We first took it as 0, and the existing test of a stalled scan failed |
| The attempt took over four times the client's 33rd percentile | No; the client decides this | Otherwise one slow store would limit a whole process. That is an argument with a test; we did not measure it alone |

The limit is for a process and not for each store. With 500 JVMs and 100 stores, a JVM has less than one transaction in flight on a store, so such a limit would have no resolution. It also applies before a JTA transaction begins, where no other resource holds a lock.
It doubles after each 100 ms without congestion, which replaces the earlier limit's lapsing permits.

The first Java version woke threads inside its monitor. With 2,000 threads on six cores and an increment of 0.05 it committed 1,368 and 2,125 bookings/s, against 3,961 and 4,368 without a limit, and 6,488 with 0.15. Those JVMs were still compiling, so we do not know how much was the monitor.

## Result

All runs had six cores of the same VM, beside a load average of 15 to 105 that changed their capacity by up to four times. **None has been repeated on an idle machine.** "Before" is 24cc62ff.

| Load | Before | After |
|---|---|---|
| Twice the peak for 30 s: goodput, and the time until p50 is within 3x | 8%; over 15 s | 110% and 91%; 5 s and 2 s |
| The 4,096 in flight above, with the final rules | 2,779/s; 2.25 retries; 239 failed | 4,741/s; 0.15; 0 |
| Sixfold bursts of that workload on groups: retries for each commit | 0.60, 0.49 | 0.18, 0.14, 0.13 |
| [One slow store](slow-store.md): p50 as a multiple of the fault-free one | 80 | 3.3 before the rule for slow attempts; then 2.0 and 0.6 |
| Narayana, two JVMs of 1,000 threads, 18,000/s for 10 s with a deadline of 1 s: bookings/s in the burst | 5,150; 3,080 on a slower host | 5,410; 5,500 |
| Narayana, two JVMs of 64 threads, closed loop | 9,011/s; p99 168 ms | 8,380/s; 184 ms |

- No booking failed in those bursts, before or after. In one further run with the limit, 5,750 failed while the host's capacity fell below the base rate.
- In the last run with a slow store, the healthy ones took 45 ms, and p50 was 2 s for the first 4 s of the fault. Presumably the slow store was not yet four times slower.
- **Narayana shows no gain.** Its JVMs were short of CPU, goodput was about 60% of the closed loop's either way, and p99 was still 0.8 s or more 6 s after the burst. The base rate was near what 2,000 threads could do there. The command was `--jvms=2 --threads=1000 --rate=4500 --burst-seconds=10 --deadline=1000 --jvm-option=-XX:TieredStopAtLevel=1`, on unreplicated nodes.
- **Hot keys gain nothing.** On `hot-keys.toml`, 16 processes commit 51% as much as one, against 50% before. Waits of three hold times for younger work did not help. At 7,000/s, which saturated the CPUs, the limit refused 628 bookings without a hot key, against none before, and their p99 was 598 ms against 311.

## Limits

Java and Python have no window. Without lock conflicts, only their threads bound their work in flight. [overload-isolation.md](overload-isolation.md) has the later changes to the order of the queue.
