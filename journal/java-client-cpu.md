# CPU time and wake-ups of the Java client

## Problem

A booking through [the single resource](java-single-resource.md) took about 900 µs of CPU time in all processes. The targets were 500 µs, and 30,000 bookings/s on four nodes at a p99 of 10 ms. The second is missed, and the first is [approached only at saturation](jta-measurements.md).

Narayana alone takes 18 µs. Waking a thread on another core takes 25 µs, and a booking must wake its caller once, or twice in an open loop. Every other wake-up can in principle be shared between bookings. So a JVM's roofline is about 70 µs, plus its share of the socket calls for six requests and six responses.

## Profile

async-profiler took 4,257 samples of one JVM on a VM with a load average above 120. 15% of its attempts failed. Allocations were not profiled; garbage collection took 3 of 513 µs.

| Work | Share of the JVM's CPU time |
|---|---|
| gRPC and TCP: serializing, writing and reading | 4.7%, 11.5%, 6.6% |
| JIT compilation, still after 22 s | 15.5% |
| Parking and waking callers | 10.5% |
| Waiting and waking of event loops | 9.9% |
| Narayana's warning for each failed commit, and other stack traces | 9.7%, 2.3% |
| `java.util.stream` | 6.5% |
| The rest | 22.8% |

gRPC's default gives each connection its own event loop, so the votes woke three threads, and the commits woke them again.

## Options

`146b450a` has each option as a system property, and `22354205` removes the rejected ones. They ran in three alternating rounds on an otherwise idle 32-core AMD EPYC VM, with syncs of 0.27 to 0.48 ms and four nodes built without LTO. A run measured 5 s after 7 s of warm-up, so it includes compilation and only ranks options. Every audit passed. [Runs of 60 s](jta-measurements.md) followed.

Four JVMs started 20,000 bookings/s at Zipf 0.7. A run with * fell behind that rate. Switches are those of the whole machine, with the preload and the audit.

| Variant | All CPU per booking, µs | JVMs' | Context switches | p99, ms | Kept |
|---|---|---|---|---|---|
| Before | 1,474*, 1,060, 1,016 | 1,008*, 594, 582 | 12.4*, 14.5, 14.6 | 1,303*, 47, 20 | |
| A: loops instead of streams | 987, 979, 966* | 548, 538, 570* | 14.3, 15.1, 11.5* | 16, 17, 967* | Yes |
| B: A with one epoll event loop | 855, 798, 824 | 428, 375, 404 | 10.7, 10.9, 10.8 | 29, 13, 17 | |
| A with one NIO event loop | 880, 812, 819 | 467, 397, 399 | 10.5, 10.9, 10.9 | 69, 16, 19 | Yes |
| B, and the loop sends the commits at the last vote | 806, 801, 814 | 395, 390, 400 | 10.9, 10.8, 11.0 | 15, 17, 26 | No |
| C: B, and the loop serializes the requests | 811, 786, 758 | 390, 370, 341 | 10.9, 11.0, 11.1 | 16, 16, 39 | No |
| C, and a commit waits up to 300 µs for another request | 851, 753, 763 | 440, 338, 343 | 10.4, 10.9, 11.0 | 66, 13, 13 | No |

A saves about 40 µs, and one loop about 150. NIO is within epoll's noise and needs no platform detection. C beat B in every round, but their ranges overlap; try it first in longer runs.

| Load | Variant | Bookings/s | All CPU, µs | JVMs' |
|---|---|---|---|---|
| 30,000/s offered; every p99 exceeded 240 ms | Before | 24,546, 29,498, 25,981 | 879, 753, 816 | 514, 430, 470 |
| | One NIO loop | 19,922, 29,966, 27,872 | 845, 656, 665 | 465, 336, 338 |
| | Commits from the loop; one run exceeded the round's timeout | 26,917, 27,835 | 667, 646 | 339, 325 |
| One JVM of 256 threads, uniform rows, saturated | Before | 20,577, 28,846, 26,957 | 422, 357, 392 | 206, 184, 201 |
| | One NIO loop | 23,476, 25,470, 24,967 | 341, 306, 320 | 150, 132, 137 |
| | Two | 25,007, 26,530, 24,729 | 352, 342, 353 | 162, 156, 158 |

No rate changed beyond the noise. The single JVM's median fell by 7%, and one thread is a limit that did not exist before, so `xalog.networkThreads` can raise it. No run has shown a gain from that; one JVM with TLS or large scans is unmeasured.

## A second profile

After those changes, one warm JVM with TLS took 337 µs at 4,000 bookings/s, on six cores of a busy VM.

| Work | Share of 7,089 samples |
|---|---|
| Parking and waking threads, the open loop's own sleep included | 32% |
| Socket writes, with loopback delivery | 11% |
| gRPC, HTTP/2 and Netty's buffers | about 18% |
| TLS records, in BoringSSL rather than the JDK's engine | 3% |
| Compilation | 3% |

A library's HTTP/2 codec would keep much of that 18%, so the transport stayed at first. Two alternating runs of 10 s at 5,000/s gave these µs, which only rank the options of `6fc8198a`:

| Variant | All processes | The JVM | Kept |
|---|---|---|---|
| Before | 612, 635 | 271, 272 | |
| A fixed receive window, which ends gRPC's pings for its size | 517, 567 | 254, 257 | Yes |
| That, and the loop serializes the requests | 544, 574 | 245, 263 | No |

A booking allocates 40 KB. Young collections took 10 ms, although only 4 MB survived. One worker took most of that, probably in the linked queue of finished transactions, so they now enter their range at once.

## Idle connections

One JVM with 500 clients, each with a fleet, stood for 500 JVMs on one idle group with TLS. Cells are percent of a core in samples of 10 s, on a VM with a load average of 17 to 76. A leader without clients took 3%.

| Client | Leader | JVM, for 100 stores |
|---|---|---|
| Before | 30 to 38 | 14 to 20 |
| After | 18 to 27 | 5 to 9 |
| After, without fleets, and so without scans | 14 to 16 | 2 to 3 |

Each stream had a thread that woke every 50 ms, and asked for the members every second. The checks now share the network thread and one wake-up, and the node pushes the members. A resolver whose scan was skipped omits its next round, because the one that got the listing keeps its interval. That leaves 0.7 requests a second on a connection instead of 2.3.

The rest was the node's two pings a second, the scans, and, once a connection had carried a branch, ten presence checks a second. A second change removed all three:

- The node checks and pings a client frequently only while it has a bound active branch. hyper has one keepalive interval, so `PingTimer` postpones its sleep.
- The node pushes `has_old_votes`. While that is false, a scan only detects a silent leader, and one resolver that finds the successor is enough. A skipped scan shows that others are scanning, so the resolvers back off, to one scan in 12 s at most.
- An idle stream is probed after 30 s instead of 2.

With 500 fleets that had each committed once, the leader took 25.1, 22.9 and 23.4% of a core before, and 7.0, 7.2 and 7.2% after. Without clients it took 4.0 and 4.2%. The load average was 60 to 90.

The cost: if a leader goes silent together with nearly all of many JVMs, an idle survivor needs about 12 s to notice. That [broke a promise](bugs/idle-survivor-is-late.md), so the probe now follows 1.5 s of silence. If only JVMs die, the push reaches it at once. A long poll would have needed the same backoff, and would count as an unanswered request in the failure detector.

## What remains

- The nodes take 410 to 420 µs at 20,000/s, which is half of the total, and 240 to 252 µs in saturated runs of 60 s. At 20,000/s, no change of the client alone reaches 500 µs. On the busy VM, their request threads had about three quarters of it.
- The same code takes 320 µs with one busy JVM and uniform rows. That suggests small batches as the main cost, although that load also has no retries.
- With skew, saturation leaves over a third of the cores idle. The probable limit is the lock of each store's hottest row, which is held for a sync.

## Wrong guesses

- I expected commits from the event loop to save a wake-up. The count did not change, probably because the loop is rarely asleep by then.
- I expected CPU time per booking to be comparable on a shared VM. At a load average of 160, three concurrent runs committed about 100 bookings/s each, at 5,400 to 12,700 µs.
- `BranchTable`'s copied lists were a suspect, and `addBranch` had 0.4% of the samples.

I expected a library's HTTP/2 codec to keep most of the transport's cost. [A thin channel on Netty's](java-transport.md) later saved 17%.
