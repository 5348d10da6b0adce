# A fleet of groups under Narayana, on separate machines

## Questions

On one machine, four groups and eight JVMs share 32 cores and one disk, and each connection carries thousands of requests a second. A real fleet has many more pairs of a JVM and a store, so almost nothing is batched. Only separate machines can answer:

1. Do 40 groups hold 30,000 bookings/s, and does the rate grow in proportion to the groups?
2. How does p99 compare with the echo program's on the same machines? The target is 1.5 times.
3. What do the loss of a zone and of a tenth of the JVMs cost?

Ten groups at a quarter of the load come first, to find faults on a small cluster.

## Ten groups

089252a0 without LTO. Each member has a 2-core AMD EPYC VM, in one of three zones, with syncs of about 0.6 ms. Three 8-core VMs run twelve JVMs of 64 threads. User-space tunnels join them, with a round trip of 2 ms or more. One resource, mutual TLS, Zipf 0.7, 250,000 rows a store, 7,500 bookings/s after a warm-up of 40 s. One run each; both audits passed.

| Run | p50; p99, ms | Longest gap on a store |
|---|---|---|
| The echo program, 20 s, on each generator | 6.9 to 9.0; 23 to 34 | |
| No fault, 60 s | 11.3; 40 | 75 ms |
| A zone is cut off and loses power, and returns 25 s later, 70 s | 15.7; 823 | 646 ms |

A JVM took 650 µs a booking, twice as much as on one machine. Each run aborted about 320 bookings, warm-up included. The second showed two faults:

- After the zone's loss the rate was back within 2 s, but p99 stayed above 1 s for 7 s, and above 300 ms for 10. Bookings without a hot row were as slow.
- When the zone returned, six of ten leaders handed over, five of them for a delay of 5 to 11 ms from their CPU, while they sent the catch-up. p99 exceeded 300 ms for 4 s.

## Forty groups

eaf16dcd without LTO, on 120 such VMs, with 40 JVMs on ten generators, at 30,000/s. One run of 60 s. **The hosts were overcommitted:** a generator had 48% of its CPU time stolen, and a sync there took 3.9 ms. So the run shows faults, and answers none of the questions.

| Run | Bookings/s | p50; p99, ms |
|---|---|---|
| The echo program, on each generator | 30,000 | 11 to 70; 51 to 362 |
| No fault | 29,767 | 59; 3,326 |

The audit of 2.7 million bookings passed. 4,676 were aborted, warm-up included, and 78 missed.

- At these latencies each store's hottest row was beyond its capacity. Bookings without a hot row had a p99 of 3,031 ms too. Either the clients' concurrency limits or the 64 threads of a JVM held them back; we did not find out which. That build still had Java's latency limit, which was [removed](overload-isolation.md) for slowing healthy JVMs.
- Leaders handed over 14 times in that minute, most for delays of 5 to 10 ms. We do not know whether that gained anything.
- One handover failed the first audit, because the Java client did not repeat a read whose leader was lost. It and the Python client now do, as Rust's did.

Next, use fewer and larger machines, and check the stolen time before the run.

## Larger machines

The same three questions, on 8-core VMs with four members each. Three such VMs and one generator come first, to choose that density and to check the stolen time. Only then 40 groups, and 100 if those hold.

0c0c2340 without LTO, 750 bookings/s for each group, four JVMs of 64 threads on each generator, and 60 s after a warm-up of 50 s. One run each; both audits passed.

| Groups | Stolen CPU time, by machine | Bookings/s | p50; p99, ms | Echo's p50; p99, a few minutes earlier |
|---|---|---|---|---|
| 4 | 2 to 8% on the servers, 24% on the generator | 3,000 | 9.2; 40 | Not summarized |
| 40 | 0 to 61%, median 13% | 29,990 | 20; 266 | 27; 353, and at a quarter of the rate 14; 99 |

- **Larger machines did not cure the stolen time.** It is high even under the echo program, with a machine 12% busy. A booking needs three machines' leaders and a generator, so the fleet's p99 is that of its worst hosts. In the quietest seconds, four groups had a p99 of 8 to 12 ms.
- Servers were 17 to 53% busy, so four members fit on one.
- I had written that the cleaner did not run in the earlier runs, because the benchmark printed `cleaned=0`. It printed that for all stores that it had not started, and now prints `unknown`. Here the members' metrics showed over 100 cleaned segments a group.
- Two preloads failed, at least one because a leader handed over and the benchmark did not retry. It now does.
- The 40 groups aborted 1,200 bookings, warm-up included. The first were in the warm-up, in which new JVMs got their full rate at once.
