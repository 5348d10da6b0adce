# One benchmark for the main job

## Problem

[The run at full size](full-size.md) used scripts outside the project. Inside it, four programs each gave a part: two Rust rooflines without groups or without a booking's stores, a C++ echo program without syncs, and a time breakdown without Narayana. None had a network, so nothing counted round trips, which decide both the latency and a hot row's capacity.

## The delay

| Option | Result |
|---|---|
| netem† | Our kernel is built without it |
| A TCP proxy for each member† | An earlier one had one thread, and limited saturated runs. It cannot tell a client's zone, handshakes pass it without their round trips, and members must advertise its addresses |
| **A network namespace for each zone, and a relay between their TUN devices** | Programs keep their addresses, and traffic within a zone never reaches the relay. Each of its threads serves one queue of every device |

A namespace then looks like a host, so one machine runs the same steps as many. `ip netns` would leave mounts, which break the power-loss tests beside it, so an open descriptor keeps each namespace.

On a 32-core AMD EPYC VM with 1 ms between zones, uniform keys saturated at 24,908 bookings/s in one run of 10 s. The relay's eight threads took 2.5 cores for 45,000 packets/s, which were 72 µs late at p50 and 1.2 ms at p99. The roofline program reached 96,712/s through the same relay, so that did not bound the rate. Its cores are missing from the fleet, though.

With `--equal-delay` at 5 and 25 ms, the roofline program took 2.0 round trips in one phase, and 6.1 with reads and two phases. 4f113357 took 2.97 and 11.06.

## Steps without a controller

Some hosts can only be given one command at a time, and their files be copied. So each step reads a plan file and the clock, and writes one small file. The plan has no placement, which every host computes alike.

Each run has new stores and one load. Several loads on one preload would save seconds, but need an option that the jar of 4f113357 lacks, and that release is the control. For the same reason the Python code reads only the audit's output, and not the histograms.

PostgreSQL runs under the JTA benchmark's own deployment, without any delay. That favours it, since it needs more round trips. Placing it in zones would have repeated its settings in Python.

## The audit of 40 stores

It scanned eight ranges of each store in parallel streams. The client waited with `CompletableFuture.get`, which in a `ForkJoinPool` starts a spare thread, and throws `RejectedExecutionException` beyond 256 of them. An application could meet that in the middle of a commit, so the client now waits on a semaphore. The audit has its own threads.

## A rehearsal on separate machines

The question: do the steps work where hosts share no file, no registry and no shell, and how large are their result files? One machine cannot show a dependence on a shared directory, on loopback addresses or on one clock.

Three servers and three clients of 4 cores each ran six groups at 1,500 bookings/s for 30 s, and lost a zone for 8 s. An idle sync took 0.36 ms, and user-space tunnels gave a round trip of 2 ms or more. Every step worked at its first attempt, and the audit of 82,407 bookings passed. It is a test of the steps, and no published figure.

| | p50, ms | p99, ms | CPU for a booking, µs |
|---|---|---|---|
| xalog, with the loss | 7.6 | 319; 19 before it | 3,212 |
| The roofline, before; after | 6.3; 4.6 | 16; 10 | 1,094; 1,178 |

A server's result files took 10 to 16 KB with six members' logs, and a client's 17 to 19 KB. A client's largest part is one bit for each store and 10 ms, which is at most 75 KB for 100 stores and 60 s. So 125 clients and 75 servers would need about 20 MB, which is an extrapolation. With one bit for each millisecond, as before, the clients alone would have needed about 75 MB.

## What failed

- A rolling restart left members dead with "Address already in use". We took an empty `/proc/PID/cmdline` for the end of a process, but it closes its sockets later. A member that has exited now also fails the load.
- Start times are fixed in advance, so at a load average of 250 the clients missed them. `--startup-seconds` allows for that.
