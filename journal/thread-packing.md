# Packing connections onto few threads

## Problem

Under Narayana a leader took 250 µs of CPU time for a branch, and a saturated node 28. Eight connections had eight threads, which slept between requests.
[One thread](commit-path.md) was far cheaper, but at 22,500 branches/s it is saturated: 80 µs instead of 171, with a prepare's p50 of 2.1 ms instead of 1.35.

## Design

[The manual](../docs/architecture.md#request-threads) has the rules. Only the first option was built.

| Option | Verdict |
|---|---|
| **A runtime for each thread, and connections that move** | A saturated node runs as before. A group owns each future, so a move needs nothing from a blocked thread. It replaces tonic's server with hyper's, for its executor |
| Tokio's work stealing | [Lost earlier](threading.md): it wakes a sibling whenever two tasks are ready |
| One task for a whole connection | Its streams would share one cooperative budget with its socket, and one slow stream would keep all on a blocked thread |
| Choosing a thread only at the accept | Connections last for days, and their load changes in milliseconds |

A load is the time in which a thread is not parked. CPU time would miss a preempted thread and an inline sync. Packing makes long requests delay more neighbours, so each
connection also sums the squares of its polls' durations, which gives the wait that it causes. That rule has a test, but no measurement.

Two further changes remove hand-offs on a leader. A stream waits for the commit in its own task, and the confirmations are read on the request thread while only one is in use.

## Each change alone

All runs in this entry are from otherwise idle 32-core AMD EPYC VMs with one disk and syncs of 0.18 to 0.41 ms, without LTO, and every audit passed. They are short, and rank options.
Here each load is **one run** in which all members switched variants every 3 s. A cell has the medians of 4 to 6 seconds: the CPU time of the leader's request, writer and confirmation
threads in µs for a branch; its context switches; and a booking's p50 in ms. The first two loads are `xalog bench` on one group from 8 processes, and the others Narayana in 8 JVMs on four groups with TLS.

| Variant | 2,250/s | 22,500/s | 10,000 bookings/s | 14,000 bookings/s |
|---|---|---|---|---|
| A thread for each connection | 527; 9.9; 2.25 | 152; 1.99; 2.84 | 235; 2.53; 5.8 | 207; 2.25; 4.7 |
| Packed, with a split at 80% | 452; 7.8; 2.33 | 105; 1.04; 3.00 | 133; 0.97; 6.9 | |
| **And no task for the wait** | 445; 7.6; 2.37 | 93; 0.92; 2.73 | 156; 1.39; 5.4 | 146; 1.29; 4.4 |
| **And shared confirmations, on one thread** | 393; 6.0; 2.21 | | | |
| Shared on two or three threads too | | 96; 0.93; 2.78 | 154; 1.37; 3.9 | 125; 0.86; 47 |
| A split at 65% | | 121; 1.37; 2.61 | 160; 1.37; 5.4 | 151; 1.25; 5.9 |
| A split at 90% | | 94; 0.85; 2.64 | | 138; 1.14; 5.7 |

At 14,000/s the packed variants also had the rarer syncs of received files, described below. At 10,000/s the host took 0.4 to 10% of the CPU time, and the latency follows that instead of the variant. The 47 ms were a backlog at the hottest rows, in a run with one pause of 367 ms whose cause
is unknown. Sharing gained nothing on several threads, so it is limited to one. The wait without a task gains within the noise, and stays because it is less work.

**The wrong guess was that the saved CPU time would lower Narayana's latency.** The machine's idle share rose from 30 to 40% at 14,000/s, and the p99 of a typical second stayed at 21 to 24 ms. Twelve members share one disk, which
made 3,300 flushes and wrote 540 MB a second, so each member synced only about every 1.3 ms. A third of those bytes are zero fill, because no file is recycled [until the history is full](change-feed.md). Of 110 sampled requests
above 8 ms in another run, 76 had mostly waited for a lock, 23 for the leader's sync, 1 for a follower and 10 for a CPU.

**The first merge rule kept the threads of a burst.** It joined two threads whose loads summed to under 90%. But wake-ups make each of five threads 54% busy with work that fits into two or three. With 16 processes at 22,500/s the
leader then took 148 to 163 µs, no less than before. A thread's connections are now divided among all others.

That rule ran only on six oversubscribed cores, at 12,000/s from 16 processes, with a limit of 90%. There the leader took 141 to 153 µs before packing, apart from one stalled run, 120 to 125 with the first rule and 106 to 122 with the second. **But the p50 rose,**
from 3.8 to 5.2 ms, to 4.6 to 5.4, and to 4.5 to 6.9: fewer threads get a smaller share of contended cores. So the limit became 80%, which was [measured later](segment-ends.md#the-merge-rule-by-itself).

## Tried without enough gain

- **Read confirmations on their own connection.** A follower answers appends in order, so a read waits for its running sync, and often for the next. With a second stream to its election thread, interactive bookings at 10,000/s had a p50 of 3.46,
  3.49 and 3.78 ms instead of 3.73, 3.78 and 3.70. But rounds then run back to back, and the leader took 331 to 334 µs instead of 219 to 285, and a follower 71 instead of 53. `402eea44` has it, and
  `aabfae61` removes it. Packing alone took that leader from 326 to 223 µs in single runs, with a p50 of 3.98 ms instead of 3.65.
- **Fewer syncs of the files that a follower receives.** A sync for each 2 MiB instead of each 128 KiB, and then chunks of 512 KiB, took its staging threads from 6.2 to 5.8 and 4.3 µs, of 35, on a busy machine. Under Narayana the latency did not differ beyond the noise.
- **A transport without HTTP/2** was not built. In a profile of a packed leader under Narayana, h2, hyper and tonic have 6% of the request threads' time, TLS 4%, Tokio and futures 7%, the engine, index and log 25%, and the kernel 32%. No function exceeds 3.5%.

## Against the targets

[A later entry](group-limits.md) has further attempts and newer figures for groups.

`0d4ad8fc` and the build with the first merge rule alternated three times, for 3 to 6 s each. One node or group ran `single-node.toml` with 100,000 keys, without TLS: saturated from 6 coordinators with 1,024 in flight, or at a rate from 16 processes.

| Figure | `0d4ad8fc` | Now | Limit | Target | Result |
|---|---|---|---|---|---|
| One node, thousand branches/s | 216, 228, 207 | 208, 182, 193 | | No slower | **Missed** by 11% |
| A group's, and its share of that | 114, 104, 98; 48% | 122, 114, 114; 59% | | 80% | Missed |
| Leader's CPU time at 22,500/s, µs | 159, 158, 160 | 163, 148, 162 | 20 without an engine | 45 | Missed |
| The same at 2,250/s | 522, 529, 524 | 397, 386, 394 | 105 | 200 | Missed |
| A prepare at 100/s, as the client sees it, ms | 1.11, 1.07, 1.03 | 1.22, 1.38, 1.08 | 0.45 | 0.7 | Missed |
| 40 nodes at 30,000/s from 8 processes, p99 in ms | 33, 49, 33 | 33, 32, 34 | 10 to 11 | 15 | Missed |
| Bytes to a follower, of the payload | 3 | [2.4](group-costs.md#missed), not measured again | 1 | 1.6 | Missed |
| Four stores of 10 to 50 KB rows: nodes; groups, bookings/s | | 2,190; 917, in single runs | The disk | An explanation | Met |

- **One node** has 23 µs on its request threads for a branch, where `0d4ad8fc` has 20. In single runs on another VM, `e8805506` had 21.7 at 205,000/s before packing, and 22.7 at 199,000/s with it. So most of the loss is older, and was not bisected.
- **A group's rate** is that of a closed loop with a round trip more. Its leader takes 35 µs against 30, its threads are half idle, and three logs share the disk. The attempts were [one sync on followers](group-costs.md) and [sending ahead](commit-path.md).
- **CPU time.** The attempts were packing and shared confirmations, after lockstep and inline syncs. At 2,250/s nearly every request has its own batch, and the writer thread alone takes 120 µs for a branch. That is already more than the limit, which was measured on a busy machine.
- **An idle prepare** is a chain of wake-ups from deep idle states around one sync, and its runs differ more than the builds do. Sending ahead added the writer's wake-up, and shared confirmations removed another.
- **Forty nodes** have one request thread each, so packing does not apply. Their disk makes 48,000 writes a second, which include [a copy of each batch](correctness-costs.md#the-copy-of-the-newest-batch). `--sync-interval` gave a p99 of 31 ms with 2 ms, and 26 with 5 ms and 34,000 writes, in single runs.
- **Wire bytes** had only one attempt, the removal of padding. The rest is the cleaner's output, whose values are incompressible here. A follower that built it from ranges would have to read cold victims from its own disk, so that was not built.
- **Large values** drive the disk at 1,750 MB/s on nodes and 1,960 on groups, while over 80% of the CPU time is idle. A member writes 2.6 times the values, and that was not lowered.

## Faults

A build that moved every connection and the confirmations to a random thread every 2 ms ran `xalog chaos --failover` twice. One run, without damaged disks, passed with 325,237 requests. The other had no wrong answer in 523,226,
but ended without its audit: a fault destroyed a voter's directory while another member was demoted, and the group then rightly elected nobody. Under load that build had no latency above 65 ms, so no lost wake-up was rescued by the log's timer.
