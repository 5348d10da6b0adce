# The Java client's transport

## Problem

Eight JVMs that started 22,000 bookings/s had [a p99 of 379 and 512 ms](jta-measurements.md), and on [separate machines](fleet-under-narayana.md) a JVM took 650 µs a booking. There a connection carries a request every few milliseconds, so nothing is batched.

async-profiler took 18,654 samples of one JVM with TLS at 2,000 bookings/s, on six cores of a busy VM:

| Work | Share of its CPU time |
|---|---|
| grpc-java's framer, write queue and deframer, Netty's HTTP/2 scheduler, and the buffers between them | about 18% |
| Socket writes and reads, with loopback delivery | 12% |
| Parking and waking threads, the open loop's own sleep included | 25% |
| TLS records | 3% |
| Narayana, the client's bookkeeping, protobuf and the benchmark; no method above 2% | the rest |

The first row was also a quarter of the allocations. A booking needs six writes, and at low load about eight wake-ups. Without that row, the kernel has over half of the samples.

## Options

| Option | Commit | Kept |
|---|---|---|
| A: grpc-java's channel | before `a68716e2` | No |
| B: own sockets, TLS loop and frame parser; the event loop writes | `8854f255` with `xalog.busyMicros=100000` | No |
| C: B, but the sender writes, which saves two wake-ups | `8854f255` | No |
| D: Netty's sockets, TLS, frame codec and HPACK; the client adds gRPC's framing, and the windows of one stream | `a68716e2` | Yes |

Three alternating rounds ran on an otherwise idle 32-core AMD EPYC VM with syncs of 0.27 to 0.45 ms, JDK 17 and nodes built without LTO. Eight JVMs started 10,000 bookings/s on four groups with TLS, for 15 s after a warm-up of 15 s. Every audit passed. The host was busy in the run with *.

| | JVMs' CPU per booking, µs | All CPU | Compilation during the 15 s, s | p99, ms |
|---|---|---|---|---|
| A | 758*, 608, 581 | 1,765*, 1,559, 1,515 | 13.6*, 5.2, 4.8 | 24.4*, 14.1, 12.7 |
| B | 464, 457, 427 | 1,405, 1,410, 1,354 | 2.4, 2.4, 1.9 | 11.6, 12.2, 10.9 |
| D | 498, 513, 459 | 1,449, 1,474, 1,383 | 3.4, 3.9, 3.4 | 13.4, 11.0, 12.6 |

D saves about 100 µs, or 17% of the JVM's time. The ranges of its p99 and A's overlap. B saves 40 µs more, but drives the `SSLEngine` itself, and registers its sockets through an API that Netty 4.2 deprecates. That is 3% of all CPU time, for the code that is most dangerous to get wrong, so D stays.

C took as much CPU time as B: 474 against 475 µs at 800 bookings/s on the busy VM, and 388 against 387 at 22,000 on the idle one, in one run each. Presumably the writes of a thread with cold caches cost what the wake-ups did.

A channel has one call at a time, which is all that the leader search, `Multiplex` and the change feed need. So it has no stream scheduler, load balancer or reconnection. `NodeChannelTest` runs it against grpc-java's server, and the other tests against the node's. It also ran with the Netty of gRPC 1.80.

A model's review found that the socket was read before its handlers were added. A node waits for the client's first byte, but a proxy may send its `SETTINGS` first. A busy event loop then discarded them, and the stream stopped after 64 KiB. Reading now starts with the handlers.

## Holding replies

Nobody waits for the reply to a deferred commit, so `7f24bb6f` held it for up to 25 ms, to share a packet with the stream's next reply. With the load above, that took 1,449, 1,474 and 1,383 µs, against 1,399 and 1,408 without. A third run without it stalled and fell behind; its cause was not found. The counts of TCP segments for each booking were within 5%. `f76a26ac` removes it.

The wrong guess was that these replies travel alone. A deferred commit already shares a sync, and mostly a packet, with a vote. A stream with a request every 5 ms, on a store that many JVMs use, was not measured.
