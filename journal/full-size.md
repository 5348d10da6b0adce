# The main job at full size

## Questions

On one machine, all members share a disk and 32 cores. [time-breakdown.md](time-breakdown.md) therefore measured that disk. Only separate machines can answer:

1. At 30,000 bookings/s on 40 groups, where does a booking's time go, and how far is it from the limit of the same machines?
2. Where does that fleet saturate, and on what?
3. What do reads, two phases, a burst and the loss of a zone cost there?

## Method

The release build of 4f113357. 40 groups of three with mutual TLS run on 30 VMs in three zones, four members to a VM, with `--threads 2`. Twelve more VMs run 48 JVMs of 64 threads under Narayana. Each VM has 8 AMD EPYC cores and its own disk, whose syncs took 0.4 ms. User-space tunnels join them, with a round trip of 2 ms or more, and use the VMs' cores.

A store starts with 250,000 rows, so it fits in memory. Keys follow Zipf 0.7, and the cleaner ran. Each row below is **one run** of 60 s after a warm-up of 35 to 40 s, in the order of the table, except that the uniform run followed the two-phase one. One audit of all 27,841,097 bookings passed at the end. Its first two attempts ended with a JDK limit on threads, before any verdict.

The limit is a Go program on the same machines and placement, before and after the steady run. It sends the same messages, and syncs on two of three members, without TLS, locks, an index or a cleaner. It and the run's scripts were not kept; [benchmarks/fleet](fleet-benchmark.md) replaces them.

## Runs

| Load | Bookings/s | p50, ms | p99, ms | Aborted* |
|---|---|---|---|---|
| The limit, at 30,000/s | 30,000 | 10.5; 9.9 | 56; 37 | |
| **One phase, 30,000/s** | 30,000 | 14.0 | 58 | 145 |
| One phase, saturated | 45,991 | 21 | 1,958 | 6,785 |
| **Reading first, 30,000/s offered** | **27,417** | 2,753 | 7,406 | 7,043 |
| **Two phases, 30,000/s offered** | **29,242** | 369 | 5,898 | 4,815 |
| Uniform keys, saturated, 128 threads | 103,297 | 38 | 408 | 0 |
| A threefold burst of 5 s | 63,570 in its best second | 24 | 5,079 | 824 |
| A zone is cut off for 22 s | 29,994 | 17 | 1,172 | 343 |

\* With the warm-up, in which new JVMs get their full rate at once.

## Where the time goes at 30,000/s in one phase

| | Median | 90% | Last |
|---|---|---|---|
| A leader's mean request, ms | 4.6 | 7.3 | 9.9 |
| Its mean sync, ms | 0.42 | 0.83 | 0.86 |
| Its cores; a follower's | 0.76; 0.30 | 0.86; 0.34 | 0.90; 0.39 |
| Its threads waiting for a core | 0.23 | 0.34 | 0.40 |
| Its committed branches/s | 2,249 | 2,255 | 2,263 |
| A server's stolen CPU time | 3% | 13% | 51% |

| Shares | |
|---|---|
| A request on a leader | Waiting for a follower 78%, for its own sync 15%, for a lock 3%; computing or waiting for a core 4% |
| The servers' cores | User 11%, system and interrupts 28%, stolen 6%, idle with disk I/O 8%, idle 45% |
| The generators' cores | User 19%, system and interrupts 24%, stolen 5%, idle 52% |

Sending is not measured apart from other system time; the limit's program alone causes 28% on the servers. The four slowest leaders had no more work than the others, and their hosts stole 9 to 17% of their time. A booking takes 723 µs in the JVM, and about 1,800 µs on the servers. Under comparable load a member wrote 15 MB/s to its device, for 2.9 MB/s of rows.

## What stands in the way

1. **Locks that are held across round trips.** The latency at 30,000/s is 1.4 times the limit's, but the fleet saturates with 40% of its cores idle. Uniform keys give 2.2 times the rate. Each store's hottest row gets 33 updates/s at 30,000/s, so a hold of 30 ms saturates it; that link is inferred, not traced. Reads or two phases lengthen the hold enough that **the fleet cannot hold that load.**
2. **One saturated row then delays every booking.** In those two runs, bookings without a hot row had the same p99, of 7.3 and 5.9 s. The likely cause is that retries of the hot ones occupy the JVMs' threads, which [a later trace](saturated-rows.md) confirmed.
3. **Backlogs drain slowly.** p99 stayed above 1 s until 19 s after the burst's end, and for 5 s after the zone's loss, although no store paused for more than 0.88 s.
4. **The zone's return was a second fault,** with a p99 of 0.7 to 2 s for 5 s. Its cause is unknown. Over all runs, leaders handed over 41 times for a slow disk, network or CPU, with an unknown gain. Clients abandoned 5,717 TLS handshakes, mostly as their JVMs started.

These machines cannot show a p99 of 10 ms, because the limit's is 37 ms or more. Judge a run on them by its ratio to the limit.
