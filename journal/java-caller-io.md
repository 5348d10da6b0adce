# Letting a Java caller do its own I/O

## The problem

At one fleet JVM's rate of 200 bookings/s, a JVM took 770 µs and 7.6 context switches for a booking. A minimal program whose caller writes and reads blocking sockets took 240 µs and 2.3. [An earlier attempt](java-transport.md) let the caller write, and gained nothing, so this one also lets it read.

## The experiment

Sockets of our own would have replaced the whole transport before any measurement. Instead, the caller runs the existing event loop. Netty's `ManualIoEventLoop` gets a lock, and whoever holds that is its thread:

- A caller that finds the lock free encrypts and writes its request, waits in `epoll_wait`, reads its votes and writes its commits. No other thread wakes.
- Any other caller queues its request and parks, as before. A background thread takes the loop over while such callers wait, and polls it every 20 ms.

The commit "Try a Java event loop that the callers run themselves" has it, and the next removes it.

`benchmarks/fleet` ran four groups with TLS and three JVMs at 200 bookings/s each, with uniform rows and 1 ms between zones, on 8 cores of a busy VM, with data in tmpfs. Two alternating rounds measured 12 s after a warm-up of 30 s, so they only rank the options. Every audit passed.

| | The JVMs' CPU time, µs | All CPU time, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| The network thread (kept) | 1,718; 1,630 | 5,469; 5,130 | 4.38; 4.22 | 11.3; 10.4 |
| The caller | 1,620; 1,448 | 5,207; 5,177 | 4.29; 4.29 | 10.4; 10.8 |

## Why it was not kept

The JVMs took 6 and 11% less, against an estimate of 35%. The total and the latency did not change beyond the noise. Compilation was still running, and its time differed by up to 1.3 s between the runs, so even that gain is not established.

- A booking lasts 4 ms here, and the next starts after 5. So a caller often finds the loop taken, and then pays for the handover too. That share was not counted. The minimal program's gain needs one lock for each connection, not one for the loop, and a JVM with far more than four connections.
- It was not whole. It sets Netty's private field for the loop's thread, and needs Netty 4.2, which Spring Boot 4.1.0 does not select. It ignores interruption, and an `Error` on an application's thread would fail a shared connection.

The gap to the roofline therefore stays. The next attempt should start from the sockets of `8854f255`, with 50 connections, and be measured after compilation has ended.

Sending the commits from the event loop was not tried again. It [has lost](java-client-cpu.md) [twice](jta-latency-causes.md), and would need one compare-and-set between the last vote and the caller's timeout.
