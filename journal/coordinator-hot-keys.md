# Hot keys and deadlocks across nodes

A one-shot booking sends its branches in parallel. Two bookings can each win on one node and wait on the other, and no node sees the cycle. With a 1 s lock timeout, `workloads/hot-keys.toml` at 64 bookings in flight committed about 100 a second (one run).

A key is held for at least the vote's sync, the decision's sync and one round trip. The target is 80% of that bound on the hottest key, no collapse under overload, no starvation, and an unchanged p99 for bookings on other keys.

## Policies

| Name | Rule |
|---|---|
| `timeout` | Parallel, with a 5 ms lock timeout. Retries back off. |
| `ordered` | One node after another in store ID order, keys sorted, 1 s timeout. Only the last step carries its prepare, and the other prepares go with it. |
| `timeout-then-ordered` | `timeout` first, `ordered` after a conflict. This was the first default. |
| `wait-die` | Parallel. A request carries its first attempt's start time, and the node refuses it at once if it is younger than the holder or a waiter. |
| `key-queues` | The booking waits in the coordinator until all of its keys are free there, then runs `timeout-then-ordered`. |

Commit `ef01888` has all five behind `XALOG_POLICY`, with wait-die in the protocol and the lock table. `a3ee7d2` removes all but the last.

The first four share a fault: a booking that waits on one node keeps its keys on the others. About a third of the bookings touch some node's hottest key, so waits chain, and each one lengthens a hold. But a one-shot booking names all of its keys in advance. The coordinator can therefore start it only when it can have them all, and let others pass meanwhile. The keys are handed on when the decision is sent, not when it is acknowledged.

## Measurements

Both sets are **noisy**, and show a ranking at best. Each figure is the median of three alternated runs, with the range. The binary is `ef01888` applied to the main line, built without LTO, and every audit passed.

```
XALOG_POLICY=wait-die xalog bench --workload workloads/hot-keys.toml --concurrency 64 --duration 2500ms --warm-up 500ms
```

Set A ran on `1c04922`, alone on a 32-core AMD EPYC VM whose host was oversubscribed: its CPUs waited for the host about half as long as they ran, and an append with its sync took 340 to 860 µs. The benchmark uses one coordinator at 64 in flight, and twelve at 1,024.

| In flight | Policy | Bookings/s | Hottest key, updates/s | p99, ms | p99 on other keys, ms |
|---|---|---|---|---|---|
| 64 | `timeout` | 991 (915–2,532) | 58 | 819 | 34 |
| 64 | `ordered` | 983 (764–1,304) | 62 | 823 | 24 |
| 64 | `timeout-then-ordered` | 1,219 (1,209–1,226) | 74 | 627 | 21 |
| 64 | `wait-die` | 1,740 (897–2,436) | 106 | 241 | 28 |
| 64 | **`key-queues`** | 4,118 (1,602–4,238) | 227 | 107 | 12 |
| 1,024 | `timeout` | 830 (541–1,005) | 40 | 4,751 | 55 |
| 1,024 | `timeout-then-ordered` | 1,105 (499–1,440) | 86 | 3,785 | 799 |
| 1,024 | `wait-die` | 1,198 (715–2,738) | 50 | 2,720 | 74 |
| 1,024 | **`key-queues`** | 1,278 (1,193–2,201) | 59 | 2,392 | 43 |

Set B ran on `5c1f82c` for 3 s a run, on the same kind of machine beside other work (load average 30 to 70). In bookings/s:

| Policy | 64 in flight | 1,024 in flight |
|---|---|---|
| `timeout` | 2,614 (2,436–3,156) | 1,647 (355–1,702) |
| `ordered` | 2,537 (1,458–3,010) | 901 (761–2,773) |
| `timeout-then-ordered` | 3,335 (2,080–3,404) | 1,050 (687–2,627) |
| `wait-die` | 3,435 (2,420–3,960) | 1,230 (454–1,468) |
| **`key-queues`** | 3,228 (2,857–3,470) | 4,412 (3,974–5,062) |

We kept the key queues. Their median is the best in three of the four comparisons and within the noise in the fourth, though only set B at 1,024 separates the ranges. They needed no retry at 64 in flight, where wait-die needed about two for each booking, and they leave the protocol alone. Wait-die came second on p99, and would be the first thing to bring back if several processes fight over hot keys.

**The target was not shown then;** see [below](#the-share-of-the-bound). A lone booking took 2.0 ms in the best run of set A. Taking two thirds of that as the minimum hold puts the bound near 770 updates/s, and we reached 30% of it. The simulation below keeps the key 90% busy, so we expect that the rest is holds that grow under load, but we did not measure that. Goodput under overload rose in set B and fell by two thirds in set A. No booking failed with the key queues.

### fleet.toml

Its hottest key takes about 33 updates a second at 30,000 bookings/s, so it saturates once a hold reaches 30 ms. The machine of set A was far beyond that: at that rate, bookings on other keys had a p99 of 180 to 600 ms one-shot and 270 to 2,800 ms interactive, and the overall p99 was 0.6 to 3.5 s and 2.1 to 6.3 s. Twelve coordinators instead of four, or a parallel lock timeout of 100 ms instead of 5, changed nothing beyond the noise.

In an overloaded interactive run on 8 nodes, 99% of the retries were timeouts in the key queues and 1% conflicts on a node. So a p99 above one second, with retries, means that hot keys are held too long, not that bookings deadlock. An interactive booking holds them for two more round trips, and gets there first.

## Starvation and livelock

A booking with two hot keys may never find both free. After 16 waits it therefore keeps the keys that it gets, in hash order. We chose the number with a throwaway event simulation of the queues alone: the workload's key distribution, holds of 1 ± 0.2, 256 bookings in flight.

| Waits before keeping keys | Bookings per hold time | Hottest key busy | Worst latency, in holds |
|---|---|---|---|
| 0 (plain ordered locking) | 12.2 | 67% | 287 |
| 4 | 16.2 | 88% | 127 |
| **16** | 16.7 | 90% | 126 |
| 64 | 17.2 | 94% | 162 |
| 256 | 17.9 | 98% | 278 |
| No limit | The simulation never ended | | |

We had taken the limit for a matter of fairness. The last row suggests that progress needs it too: waiters can pass keys to each other without any of them starting.

## Wrong guesses

- Ordering the nodes seemed enough to rule out deadlocks. Two keys on one node still deadlock, since a node locks in the order of the operations. Ordered calls now sort them.
- The queues began as one set per coordinator. The benchmark runs a coordinator per thread, where that would do almost nothing, so coordinators in one process can share a set.

## The share of the bound

The benchmark now measures the hold time, idle and under load. A first run showed that the key was already 76% busy, and that a hold takes about twice as
long under load. [measurements-0.1.0.md](measurements-0.1.0.md#hot-keys) has the release's figures and the roofline.

The figures below are alternated runs of 3 or 4 s on the noisy 8-core VM of [lock-release.md](lock-release.md). `5e6b279` and `23b7964` have the
alternatives behind environment variables, and `d3b3bf2` removes them.

| Hottest key, updates/s | `hot-keys.toml`, 128 in flight | `one-key.toml`, 16 in flight |
|---|---|---|
| Keys pass on when the decision is sent | 192, 175, 172, 215, 196 | 439, 368, 524 |
| **Keys pass on when the votes are in** | 208, 220, 190, 233, 231 | 887, 627, 533 |
| That, in rounds | 178, 147, 170, 211, 162 | |

**Passing keys on early** is safe because a transaction with every vote needs no further lock. Its successor prepares its other branches during the
decision's sync, and waits on the node, where its vote then shares the commit's sync.

**Rounds** were meant to remove the wait for a sync in progress: the coordinator sends all commits and new branches together, collects every vote, and
syncs all decisions once. They took a third less CPU, but every round waits for the slowest of eight nodes. On a 32-core VM they lost too: 344 and 318
against 373 and 399.

**The fall under overload** came from the benchmark. It started twelve coordinators for 1,024 bookings in flight, although nearly all of those only wait,
and twelve decision logs slow every sync: 4,480 bookings/s against 5,999 with one (one run each, 32 cores). The default now allows for hot keys. An
application with a hot key should likewise use few coordinators.

Whoever frees a key now tries its waiters' other keys itself, instead of waking each in turn. That was not measured by itself. In total, from `5e2665b` to
`a77aa3e`, with the node's other changes:

| In flight | Before, bookings/s | After |
|---|---|---|
| 64 | 1,936, 2,409, 2,317 | 3,327, 3,653, 3,472 |
| 1,024 | 2,156, 1,629, 2,343 | 3,266, 2,459, 4,573 |

Not built: combining the bookings on one key into one transaction, and letting a node prepare on top of an undecided write. Both could exceed the bound,
but the first changes what a transaction is, and the second makes one branch's vote depend on another's outcome.

## Readers

The queues first covered only exclusive keys. Now readers share a key, and queue behind an older writer. A scan claims its first key, because its end is
not known in advance.

A one-shot branch that only reads used to be prepared, and so held its locks across two syncs. It cannot vote read-only in the same request, since its
siblings may still be taking their locks. If at least half of the branches only read, all are now executed first and prepared in a second round trip.
Doing that for even one read-only branch was no better on `mixed.toml`.

| `read-mostly.toml`, four nodes at 3,000/s | Bookings/s | p99, ms |
|---|---|---|
| Only exclusive keys queue | 1,894, 2,054, 2,980 | 2,310, 1,999, 404 |
| Readers queue, but are prepared | 2,496, 2,327, 3,048 | 1,245, 1,983, 397 |
| Readers queue and vote read-only | 2,455, 2,607, 2,951 | 1,671, 1,147, 214 |
| That, with keys passed on only at the decision | 2,986, 2,978, 2,965 | 215, 205, 52 |

The deferred vote's own gain is within this noise. With 24 in flight it gave 1,641, 1,674 and 1,810 bookings/s against 1,336, 1,549 and 1,209.

The last row was a surprise: passing keys on early hurts here. Our explanation is that the successors are many readers, which each hold about 35 other keys
while they wait on the node. So since `a699354` a key passes early only to a waiting writer. A direct comparison of that rule with the third row was
inconclusive (p99 of 746, 832 and 227 ms against 1,573, 152 and 516), and it cost `hot-keys.toml` 1 to 11%.

A second event simulation, with readers, confirmed the limit of 16 waits. Queueing for all keys at once, in arrival order, lost to it: 3,500 against 5,400
bookings/s on `hot-keys.toml`. A transaction now also stops yielding 250 ms after its first wait ends. With holds above 60 ms it used to time out before the
sixteenth wait, and each retry began again.

## Limits

The queues cover one process, key locks, and a transaction's first call of up to 4,096 operations. Conflicts with other processes and with the rest of a
scan's range fall back to `timeout-then-ordered`, under [load control](load-control.md). Wait-die has not been compared again with these changes.

## Lock conflicts

No node can see a deadlock across nodes. The default policy avoids them in these steps; docs/performance.md has the figures.

1. **Key queues.** A transaction's first call waits in the coordinator, holding nothing, until no other transaction of that coordinator conflicts with it on a key. Readers share a key, an ascending scan counts as a read of its first key, and increments and `read_committed` reads do not queue. A key is freed when the decision is sent. After `lock_timeout` the call fails with the retryable `KeyTimeout`. A call of more than 4,096 operations does not queue.
2. **The nodes' policy.** The call goes to its nodes in parallel. Under `run_with_retries`, the nodes end its waits and say when to retry, until `retry_timeout`. Otherwise a call with several participants waits for `parallel_lock_timeout`.

If at least half of the branches of a one-shot first call only read, the prepares follow in a second round trip. Those branches then vote read-only, and hold their locks across no sync.

`set_lock_policy` replaces all of this with `Parallel` or `Ordered` and a timeout of your own.
