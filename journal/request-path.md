# A branch's CPU time at a fleet's fan-in

## Problem

At its share of the target, a group gets 3,000 branches/s from 500 TLS connections, so almost nothing is batched. `4f113357` took about 2.5 times the CPU time of a minimal
program there. The goal was 60% of its CPU time, and a p50 and p99 within 1.5 times that program's. **Both are missed:** the CPU time is 94%, the p50 2.1 times, and the p99 6 times.

## Method

The runs are from idle 32-core AMD EPYC VMs with one virtio disk and ext4 without a journal, where an append and its sync take 0.18 to 0.45 ms. Builds have no LTO. They are
short, and rank options. Every audit passed.

In the **fan-in** runs, one JVM with the client of `4f113357` held 500 connections to a group, with uniform keys and the default cache. Each booking also had a branch on a single
node, which is not counted. Each variant had its own processes, and they took turns of 2 s on the same cores, in a shuffled order. A cell is the median of 7 or 9 turns, in µs for a
branch, with the range. "Kernel" is all kernel threads of the machine. The commit "Record the variants of the request path" has the switches in `benchmarks/request-path.patch`.

## Where the time goes

Shares of a leader's samples, on a busy machine:

| Part | Share |
|---|---|
| The engine, for the vote, the commit and the releases | 18% |
| The rest of the stream's task: decoding, replies, sending ahead | 13% |
| The connection's task: HTTP/2 and TLS, of which 11% is writing responses | 22% |
| Task runners and `epoll_wait` | 10% |
| The writer thread | 16% |
| Reading confirmations | 8% |
| The cleaner, compaction, checkpoints, file transfers and elections | 13% |

No function outside the scheduler has 2%. The request thread takes 260 µs for work that takes it about 30 when saturated, and sleeps once for each branch. Cold caches are the likely
cause; the VM has no hardware counters. Each member syncs 0.6 to 0.8 times for a branch, at 120 to 160 µs each, of which the bare `pwrite` and `fdatasync` take 95 to 105.

## Each attempt

| First run | Leader | Follower | Kernel | Batches | p50, ms |
|---|---|---|---|---|---|
| `4f113357` | 417 (399-452) | 126 (120-132) | 57 | 0.62 | 1.91 |
| [The reply queue](reply-queue.md) and idle monitors | 408 (370-423) | 122 (111-131) | 60 | 0.62 | 1.93 |
| **And the slower standby** | 400 (390-433) | 111 (102-131) | 60 | 0.59 | 2.03 |
| **And deferred responses** | 394 (374-430) | 117 (109-122) | 59 | 0.64 | 1.84 |
| That with the leader's direct AIO write | 369 (349-396) | 111 (96-121) | 82 | 0.58 | 1.88 |
| With its buffered write and an AIO `fdatasync` | 354 (330-390) | 103 (96-118) | 97 | 0.48 | 2.11 |
| With the followers' `O_DIRECT` and `RWF_DSYNC` | 385 (365-400) | 112 (104-120) | 60 | 0.65 | 1.79 |
| With the followers' direct AIO write | 386 (367-406) | 103 (93-112) | 109 | 0.64 | 1.97 |
| Without any check for hard links | 392 (367-429) | 112 (111-122) | 62 | 0.64 | 1.85 |
| Without yielding before a batch is sent | 409 (388-418) | 127 (111-130) | 62 | 0.69 | 2.04 |

The cleaner takes 0 to 35 µs of a leader's turn, which hid small gains. So the second run counted the request, writer and confirmation threads apart, and had two groups for each variant.

| Second run | Leader | Those threads | Follower | Its standby | JVM | p50, ms | p99 |
|---|---|---|---|---|---|---|---|
| `4f113357` | 401 | 358 (356-375) | 121 | 11 | 291 | 1.59 | 4.4 |
| Without deferred responses | 371; 382 | 352 (342-363); 361 (345-372) | 115; 111 | 6; 6 | 285; 286 | 1.55; 1.51 | 3.5; 3.7 |
| **With them** | 374; 367 | 340 (333-356); 341 (322-358) | 115; 116 | 5; 6 | 284; 272 | 1.40; 1.41 | 3.7; 4.2 |

### Deferred responses

They save 4% of those threads and 8% of the p50, in both pairs, although single turns overlap. The guess was 10%. The machine sent only 0.2 to 0.3 fewer TCP segments for a branch, of 0.8
expected, probably because a commit without a response gets a delayed TCP acknowledgement instead.

The limit is 250 ms, and not the spike's 1 s. A commit that a failed leader has lost keeps its locks until it is resent, and a failure detector must ignore it for the whole limit. With 250 ms it
still suspects the leader about when the election ends. Errors are never deferred. The Rust coordinator has its own call for this, because `execute_and_decide` sends its commits before
its caller says whether it waits. That call was not timed.

### Asynchronous direct writes

**They move CPU time to kernel threads, and do not remove it.** ext4 finishes such a write, and its flush, in a work queue. The earlier figure of 47 µs against 73 counted only the caller.

| One append of 4 KiB, three runs | Caller's CPU time, µs | All threads | Latency |
|---|---|---|---|
| **`pwrite` and `fdatasync`** | 97, 107, 95 | 123, 135, 121 | 181, 187, 192 |
| `O_DIRECT` with `RWF_DSYNC` | 89, 101, 81 | 117, 129, 103 | 177, 187, 166 |
| The same through AIO | 66, 60, 54 | 134, 119, 106 | 192, 161, 145 |
| `pwrite` and an AIO `fdatasync` | 44, 38, 35 | 134, 117, 107 | 221, 184, 172 |

In the node, the leader's 25 µs reappear as 23 in the kernel, and the followers' 28 as 50. The buffered variant's sum is 4% lower, through fewer batches and 15% more latency. Direct writes would also need
a cache of recent batches. None stays. A device with FUA needs no flush, and may differ.

### Idle nodes

Each request thread woke 20 times a second to read its own starvation, and the balancer and the heap monitor 50 times each. The balancer now reads it for the threads that have had work, and sleeps while all are
parked. Beside six busy loops, the old and the new leader both handed over within 2 s, in two runs each.

| Share of a core, with 500 idle connections | `4f113357` | Now | What remains |
|---|---|---|---|
| A follower with one request thread | 2.8%; 2.9% | 1.6 to 2.1% | 1.0% is heartbeats, 20 times a second to and from each member |
| A leader with two | 8.2%; 7.3% | 5.6 to 7.3% | 3.6% is the clients' own requests, such as a probe every 1.5 s from each; 1.1% heartbeats; 0.8% the balancer |

One group in each run had twice these figures; its threads were not recorded. The clients' probes bound the time for which a dead JVM's keys stay locked, so they stay.

### Others

| Attempt | Result |
|---|---|
| Keeping the standby's segment open | Not built. The open was 1.7% of a follower at 200 replays a second, and there are now 10 |
| The heap on huge pages, as with a cache of 2 GiB | 258 (252-300) µs in those three threads against 291 (273-311), on a busy machine with tmpfs |
| The code on huge pages too | 279 (274-299) in that run: no gain |
| One task for a connection | Not tried. An earlier spike without hyper and h2 at all gained 6% of a leader, and one task would keep both |
| The followers' file transfers and scrub | Not tried. They are 2 to 16 µs of a follower's 115 |

## The main job

`benchmarks/fleet run --rate 4000 --rows 100000 --warmup 22 --duration 15`: four groups, nine JVMs and 1 ms between zones, in three alternating rounds. The new build has all of this entry,
and other changes since `4f113357`. Nine connections share packets anyway.

| | p50, ms | p99 | CPU for a booking, µs | Failed, with the warm-up |
|---|---|---|---|---|
| `4f113357` | 6.05, 5.60, 5.50 | 22.4, 24.2, 21.1 | 2,745, 2,767, 2,739 | 62, 71, 81 |
| New | 5.44, 5.34, 5.47 | 23.2, 20.2, 23.7 | 2,602, 2,525, 2,594 | 978, 1,280, 964 |
| The roofline, with a follower's confirmation | 2.58, 2.51, 2.64 | 3.5, 3.4, 3.7 | 1,033 in the last | |

The cause of the further failures was not isolated.

## What stands in the way

- **Syncs.** The writer thread and the followers' append threads take 290 µs of a group's 660, and kernel threads 59. No interface made a sync cheaper. Only fewer batches help, and `--sync-interval` buys those with latency.
- **The request thread's 250 µs** have no part worth more than a few percent. A smaller footprint of code, through a profile-guided build, is the untried remedy; it was [measured only at saturation](hot-path.md#each-change-by-itself).
- **Latency between zones.** A request on a leader waits for its followers for 58% of its time. The roofline program saves that second crossing with a follower's confirmation.

## A model tester's runs

They are from a busy VM with data in tmpfs, and use two groups and a Java fleet.

| Check | `4f113357` | Now |
|---|---|---|
| A leader gets SIGSTOP just after a quiet JVM's booking, about 20 times. Its row is readable this long after another row, ms | 1 to 58 | 1 to 76. In one more, the other row preceded the signal, and the row took 812 ms |
| Closing a fleet after one booking, ms | 18 to 47 | 16 to 27 |
| Closing it under eight threads, ms | 25 to 70 | 29 to 307 at first, and now 22 to 41 |
| That with `--sync-interval 50ms`, and with syncs of 60 ms | 161 to 360; 322 to 482 | 123 to 420; 236 to 379 |
| A promotion after a SIGKILL with 1,024 branches in flight, ms | 389, 136, 107, 33 | 111, 46, 143, 34 |

A commit whose votes arrived during `close` had its acknowledgement deferred, and nothing else followed on its stream. A closing fleet now defers none. In all eight promotions, the standby had replayed the whole log before the election ended.
