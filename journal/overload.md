# Recovery from an overload

## Problem

An open loop that fell behind stayed behind. `fleet.toml` at 30,000/s kept a backlog of seconds after a short stall of its host, and 40 machines fell to 80,000 bookings/s after one node was killed at 200,000.

We reproduced it by stopping nodes with `SIGSTOP` for 1 to 3 s, and printed each coordinator's table size, limit and retries by cause. Ten nodes that could do about 20,000 bookings/s in a closed loop, with four coordinators that share
no key queues, did 7,200 when offered 30,000. Unless noted, figures are from a 32-core AMD EPYC VM beside other work, where identical runs differ by 40%. So most variants ran **at the same time**, on separate cores.

## Causes

| Cause | How we knew | Fix |
|---|---|---|
| The whole backlog started at once, and held its locks while it queued on the nodes. Conflicts grow with the square of that. | 7,500 transactions for each coordinator, and 4,000 conflicts a second. | A window for each stream |
| Each retry for a silent or dead node ran every 50 to 100 ms. | 57,000 retries in 0.7 s kept one generator thread from starting new bookings. | Retries wait for the node, for up to 1 s. |
| Each call had a 50 ms timer for silence. | By reading: 16,000 calls are 320,000 wake-ups a second. | One task checks the streams, and wakes the calls of one that falls silent. |
| The release timer sorted the running transactions once for each node. | By reading. | Once for all nodes |
| A saturated request thread starved the tasks that other threads woke. | [Below](#a-convoy-inside-the-node) | `global_queue_interval(1)` |

The first four are in `c5479c3`, and were measured only together. We had suspected the admission limit and the slow start. The limit was mostly unset, or far above the permits in use,
because [its permits lapse](load-control.md#the-limit) after 200 ms.

## The window

| Option | Result |
|---|---|
| One limit for the coordinator, by latency | Not built. It throttles a slow disk, and one slow node either fills it or is not limited. |
| A fixed number of requests for each node | Not built: one node at 200,000/s and 40 nodes behind 12 coordinators need numbers 30 times apart. |
| A limit on unanswered requests alone | Not built: a stalled branch's waiters would fill it. |
| **Requests above the highest answered one, limited to what the stream serves in a fixed time** | As TCP's forward acknowledgement. Lock waits and syncs are overtaken, by a probe if need be, and so do not count. |
| A transaction passes each node's window in turn | Up to four wake-ups of a cold task: 60 against 48 µs a booking without a window (one run each). |
| **It waits once, where the oldest waiter is** | 51 against 49 µs. The cost is fairness: while the coordinator's thread is the bottleneck, p99 is 2 to 14 times the median, against 2 before. |

Thousands of bookings in each second. All nodes stop for 1 s in the first rows, and one of ten for 2 s in the others:

| Load | | Seconds 0 to 8 | Retries |
|---|---|---|---|
| 17,000/s, four separate key queues | Before | 15 0 10 17 16 18 17 12 13 | 245,529 |
| | Window of 50 ms | 16 0 19 24 24 18 16 15 17 | 21,037 |
| | 20 ms | 15 0 21 25 23 18 16 16 16 | 21,977 |
| 15,000/s, one coordinator | Before, three runs | 14 10 4 14 23 24 15 15 15; 14 11 8 7 20 24 20 15 15; 14 7 7 7 17 16 16 16 17 | 107,551 to 167,071 |
| | Final | 14 11 10 14 24 15 15 15 15; 14 11 11 13 25 15 15 15 15; 14 11 10 10 21 23 15 15 15 | 16,894 to 17,319 |

The time hardly matters, so it became 100 ms, which leaves room for [the send interval](scale-out.md#the-send-interval).

On 40 machines at 200,000/s with a node killed, one run each:

| | Before | While it is down | Afterwards | Failed | Retries |
|---|---|---|---|---|---|
| `311fc1d` | 191 177 181 | 189 179 169 171 162 | 150 206 210 199 132 175 164 134 131 127 | 137,350 | 2,844,961 |
| Final | 200 196 197 | 186 182 185 182 183 | 143 225 203 204 213 211 211 212 228 198 | 3 | 312,347 |

The old generator was already at its limit at that rate, so part of this is its lower peak.

## A convoy inside the node

One node with uniform keys still had `KeyTimeout`s, more each second, and up to 48,000 requests that later ones had overtaken. **The wrong guess was cold reads.** The node's metrics showed no disk read and no refused lock, but active
branches rose from 281 to 2,986.

A lock that another thread grants wakes its task through Tokio's injection queue, which a single-threaded runtime serves once in 31 polls while it has local work. One poll of a busy stream runs up to 128 requests. So a branch
could keep its granted lock until its own 1 s timer woke it, and others queued behind it. [The coordinator had met the same queue](threading.md#waking-many-tasks-from-another-thread).

One node on 4 cores of an otherwise idle 8-core VM, 8,000 in flight, alternately (`50c8a30`):

| `global_queue_interval` | Bookings/s | p99, ms |
|---|---|---|
| 31 | 78,188; 77,154; 77,874 | 549; 582; 229 |
| 1 in the node | 69,164; 111,956; 112,693 | 240; 131; 138 |
| **1 in the generator too** | 68,265; 84,381; 156,617 | 256; 183; 84 |

The p99 is lower in every pair. The VM's speed varied by a factor of two, so the throughputs, and the generator's part, show nothing.

## Cold reads

The wrong guess did name a real gap: decisions overtake a node's queue of disk reads, so the window cannot see it. `ec66be7` also counts first calls that have no response, for up to 400 ms.
One node at 35,000/s whose page cache is dropped for 2 s, with a window of 50 ms:

| | Bookings/s over 7 s | p99, ms | Retries |
|---|---|---|---|
| Without the count | 17,655; 22,656 | 6,193; 4,227 | 38,663; 18,660 |
| **With it** | 22,009; 26,412 | 3,359; 2,089 | 0; 0 |

The final code against `311fc1d`: 25,238, 25,097 and 34,885 against 29,144, 20,758 and 20,078, with at most 1,078 retries against 17,903 to 63,015. The two shared one disk, and the old code won the first pair.

The price is that single-node transactions which wait for a stalled branch, on keys that the key queues do not know to be locked, delay others above about 640 a second for each coordinator and node.
**The count was therefore removed again.** Other keys must stay fully available beside a branch in doubt, and a coordinator cannot tell a call that waits for a lock from one that waits for the disk. The node could say which; that is not built.
The figures on separate machines were taken with the count.

## What remains

**A saturated coordinator thread is slower with a backlog,** because a waiting transaction's task and operations leave the cache: 21,255 and 25,262 bookings/s with 26,000 in flight, against 32,709 and 27,294 with 1,024.
On the 8-core VM, at 80% of a peak measured in a quiet moment, ten nodes with one stopped for 2 s averaged 20,340, 20,643 and 22,085 of 26,000 offered, against 15,904, 17,150 and 15,435 before. Neither drained within 5 s.
One node stopped for 1 s at 83,000/s averaged 66,453, 66,312 and 82,976, against 82,954, 42,830 and 62,182; each version drained in one run of three. Waiting before the operations are built would save part of the misses,
but the nodes are not known until then.

**A hot key's backlog drains only below its bound.** With `fleet.toml`'s key shares at 30,000/s on a busy disk and a pause of 1 s, holds were 27 ms after the changes (one run) and 58 to 64 before (two), and the key needs 30 or less.
Goodput returned to the offered rate in each, but p99 was still 1.7 s at the end, against 4.0 to 4.4.

We suspected that waiters which keep their keys after 250 ms form convoys. Starting that clock only at a second wait for the same key changed nothing: 38.6 against 38.4 updates/s on the hottest key under a backlog,
and 121 and 140 against 120 and 136 on `hot-keys.toml`. It was not committed.

## Overload

A backlog waits in the coordinator, where it holds no lock and takes no CPU. Throughput therefore stays near its peak, and the backlog drains at the
capacity minus the offered rate. docs/performance.md has the figures.

Each stream has a window: 64 requests, plus what the stream has recently served in `max_queue_delay`. With the default lock policy, a transaction's first call
waits while one of its nodes has more requests queued than that, oldest first. Transactions on other nodes pass it. After `request_timeout` it fails with the retryable `Unavailable`.

A request counts as queued until it or a later one has a response. Lock waits and slow syncs therefore close no window; a saturated node, network or coordinator thread does.

On a single-threaded Tokio runtime that shares `key_queues` with others, set `global_queue_interval(1)`. Otherwise a saturated thread is slow to run a transaction that another thread has handed a key.

The backlog of one hot key drains more slowly, at its bound minus its rate. The coordinator does not limit the size of a backlog; the caller does, by the
number of transactions that it starts. Limit that number, or stay below 60% of a coordinator's peak rate: a saturated coordinator thread is slower with a backlog, and a backlog of disk reads closes no window and holds its locks on the node.
