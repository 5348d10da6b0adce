# Threads and their hand-offs

## Problem

A node must run two opposite loads: 480,000 requests a second on 8 cores, and a few thousand a second beside 39 other
nodes. In the second, almost every request and every sync wakes an idle thread.

An early throwaway program measured server CPU for a 1.3 KB request. It is why the fast path is a gRPC stream:

| Requests in flight | Unary gRPC | gRPC stream | Framed TCP |
|---|---|---|---|
| 1 | 51 µs | 38 µs | 32 µs |
| 16 | 12.4 µs | 2.9 µs | 2.4 µs |
| 256 | 10.2 µs | 0.5 µs | 0.5 µs |

So wake-ups are the cost to remove. In the VMs used here they are worse still: in the fleet a node thread spends about
85 µs runnable for each time it is scheduled, on a machine that is half idle.

Unless a table says otherwise, a figure is **one run** of 6 to 8 s on an otherwise idle 32-core AMD EPYC VM (append and sync
240 to 400 µs). Identical runs differ by about 10%, so smaller differences mean nothing.

## Request threads: work stealing, or one runtime for each thread

Both are in `dc2fdab`, selected by a variable; `bbaf9cf` removed work stealing.

| | Work stealing | A connection stays on one thread |
|---|---|---|
| Saturated, branches/s | 147,082 | 161,546 |
| Saturated, node CPU per branch | 46.6 µs | 42.7 µs |
| One client, node CPU per branch | 490 µs | 404 µs |
| 2,250 branches/s on one connection, request threads' CPU (3 runs, busy machine) | 151, 198, 214 µs | 102, 161, 126 µs |
| Saturated, 8 connections, branches/s (3 runs, busy machine) | 46,000, 118,000, 101,000 | 37,000, 105,000, 83,000 |

Pinning wins where the cores are the node's own, and at low rates. It loses on an oversubscribed machine, where a preempted
thread's connections cannot move. It costs this: one connection uses one core, and a 64 MiB request delays the other
connections of its thread.

With several coordinators, each connection wakes its own thread. One request thread instead of eight cut node CPU per
booking from 1,418, 1,380 and 1,219 µs to 1,104, 1,029 and 898 µs (8 nodes, 4 coordinators, busy machine). So local clusters
divide the cores among their nodes.

## Who syncs: a writer thread, or the thread that waits

With a writer thread, a small batch takes four wake-ups: the request thread, the writer, the writer again after the sync,
and the request thread again. Each request that arrives during the sync wakes the request thread too, although it can do
nothing but join the next batch. If the waiting thread syncs, none of those happen, and the sender's `write` is cheaper
because it wakes nobody. Both are in `9566124` with `5c1f82c`; `bbaf9cf` removed the switch.

| | Writer thread | Inline |
|---|---|---|
| Fleet at 30,000/s: node CPU per booking | 446 µs | 310 µs |
| Fleet: p50, p99 | 25.7, 98 ms | 18.7, 42 ms |
| One client, branches/s | 758 | 828 |
| One node at 100,000/s: p50, two runs | 4.9, 3.8 ms | 4.8, 4.4 ms |

At high rates the writer thread is no worse, and it lets requests run during the sync. So a batch above 32 KiB goes to it,
and so does everything while syncs take over 10 ms, or an earlier batch waits for a mirror. The cost of an inline sync is that a read on that thread
waits for it.

The coordinator's log keeps its writer thread, because an inline sync would stop every other transaction of that thread. A single client has
no others, and `syncs_inline` (`749d57b`) saves it two wake-ups. That is worth about 0.1 ms in a trace of its system calls, but the one direct comparison
showed nothing: 816 against 828 bookings/s.

### The sync that every request missed

A booking should wait about five sync cycles, and waited eight. The report's new stage latencies showed a prepare and a commit taking three times as
long as a decision, on the same disk. A trace of one node's system calls showed why: `epoll_wait`, four `recv`, and at once `pwrite`, with no time in between
to execute anything.

The waiter yielded once before it synced. Tokio then polls the sockets and queues their tasks, and the waiter after them. But those tasks only read, and wake the tasks that
execute, which are queued *behind* the waiter. So whatever arrived during one sync was executed after the next, and was durable after the third. The waiter now
passes through the run queue four times (`64c8472`). On the isolated machine, with a smaller data set, p50 was then 11.6 ms, where the full fleet had had 19 to 20 ms.

With that fixed, inline syncs still win, also for interactive bookings, whose reads wait for the running sync (`6420df0`; runs of 2 s):

| Fleet at 30,000/s | Writer thread | Inline |
|---|---|---|
| One-shot: p50, p99; node CPU per booking | 14.9, 39 ms; 543 µs | 11.7, 22 ms; 363 µs |
| Interactive | 25.2, 71 ms; 599 µs | 18.9, 56 ms; 469 µs |

## Waking many tasks from another thread

The coordinator's generator threads were at 100% CPU with 4,000 bookings a second each, and thousands of bookings in flight.
With such a backlog every write should have carried hundreds of requests; it carried 1.6.

The wrong guesses were TCP pacing, HTTP/2 flow control and the load generator's pacer. The explanation that fits: the log's
writer thread woke each committing task itself, a task woken from outside goes to Tokio's injection queue, and that is served one
task at a time between local ones. So each commit ran alone, through to its own three `write` calls. Now one task follows the log and
wakes the others locally. This was measured only together with inline syncs, but the writer-thread column above has it too:
the fleet went from 15,456 to 29,926 bookings/s of 30,000 offered, and generator CPU from 258 to 138 µs a booking.

## The generator's CPU

Its profile is flat: 35 to 40% in the kernel, nearly all of it in `writev`, and the rest mostly cache misses. Both changes are in `776010f`. One run of 2 s each, 40 nodes, 8,192 bookings in flight:

| | CPU per booking |
|---|---|
| Before | 71 µs |
| The caller encodes its request into the stream's next chunk; deadlines are polled only when a timer fires | 64 µs |
| Sockets are polled every 2,048 tasks instead of 61, so that a round of tasks ends in one write to each node | 58 µs |

At 30,000 bookings/s it still shows 135 µs, which is four threads at 100%. That is not a fixed cost: a thread with time to spare writes smaller batches. Three threads also sustain
the rate (107 µs, p50 15.0 against 12.3 ms), and six gain nothing at p50 (179 µs, 12.3 ms). Interactive bookings did saturate four threads (p99 385 ms), so they now get eight (57 ms).

## Tried without gain

- A lower priority (nice 10) for the cleaner, compaction and checkpoints: 125,888 branches/s. The next run, at normal priority
  but with a 4 GiB cache, gave 134,851.
- Separate cores for the generator and the 40 nodes: p50 20.5 against 19.3 ms.
- Eight coordinators instead of four for the fleet: p50 21.0 against 18.9 ms, with more CPU on both sides.
- Four request threads instead of eight for 100,000 branches/s: they saturate, p99 643 ms.

## Which thread runs first

At 150,000 to 200,000 branches/s, p99 was twice p50 or more. The disk was the suspect, but the roofline program gets p99 of 5.2 ms at 240,000 with the same writes.
A trace of slow operations then showed that a thread which slept for 1 ms woke 4 ms late about ten times a second: one timer tick. `schedstat` showed the log writer
runnable for 0.14 s a second, and running for 0.2.

Runs on one host differ by more than these changes gain. So each row is **one run in which the settings changed every 3 s**, with 9 to 12 s for each. A cell is the median of those seconds:
thousands of branches/s, and p99 in ms. "Short" is a 0.1 ms slice for the request threads and the writer; the background threads are the cleaner, compaction and checkpoints.

| Coordinators, request threads, clients | Default | Short only | Short, and `SCHED_BATCH` at nice 0 | At nice 5 | **At nice 10** | At nice 19 | Short, and `SCHED_IDLE` |
|---|---|---|---|---|---|---|---|
| 8, 8, 1,024 | 154; 14.2 | 154; 13.1 | | | | 158; 11.8 | 153; 13.6, once 545 |
| 12, 6, 1,200 | 188; 12.5 | | | | | 210; 9.7 | |
| 16, 8, 1,200 | 171; 14.2 | | | | | 186; 10.9 | |
| 12, 6, 1,200 | 169; 15.1 | | 166; 16.6 | 172; 14.3 | | 172; 13.1 | |
| 8, 8, 1,200, balanced, on a busy host | 151; 16.9 | | | | 154; 17.4 | 159; 16.2 | |
| 6, 8, 1,200, balanced | 178; 13.5 | | | | 181; 12.3 | 185; 11.6 | |
| 12, 6, 1,200, balanced | 186; 13.6 | | | | 195; 10.6 | | |
| 7, 8, 1,200, balanced | 196; 13.0 | | | | 208; 9.9 | | |
| 8, 8, 4,096, balanced | 239; 44 | | | | 240; 52 | | |

The nice value does most of it, which the single run under "Tried without gain" had denied. 19 is slightly better than 10, but beside a busy neighbour it leaves the cleaner 1.5% of a core instead of 10%.
The cost shows at saturation: background work falls behind sooner, and the throttle then holds new branches for up to 200 ms.

Pinning each request thread to a core gained nothing in four such runs (195 against 192, and 11.5 ms against 10.8). It tripled the time that background threads waited for a core, and they then
fell behind. Confining them to two cores was worse still.

## Which thread gets a connection

The same `schedstat` showed one request thread twice as busy as the others, and one idle. Connections went to the threads in turn, and each coordinator made two: a probe for the store's ID, and
the real one. With several starting at once, the assignment was random. Now a connection goes to the thread that has the fewest, and the coordinator keeps its probe's connection. The first change
alone would leave a race between the probe's close and the next accept.

Its gain was not measured by itself. Connections now [move between threads](thread-packing.md).
