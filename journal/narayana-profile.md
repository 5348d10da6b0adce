# Profile of a booking under Narayana

## Problem

[measurements-0.2.0.md](measurements-0.2.0.md) missed both goals: 3 times PostgreSQL with a lower p99 on skewed rows, and 30,000/s on one sailing.

Unless noted: a 32-core AMD EPYC VM, idle syncs of 0.28 to 0.47 ms, no LTO, four JVMs of 64 threads, and 5 or 6 s after 14 or 15 s of warm-up. **Such runs only rank options.**
Every audit passed. Cells are bookings/s, with p99 in ms. p99 omits bookings that gave up, on both backends.
The switches are in the commits "Try network threads and lock policies under Narayana, behind variables" and "Try joined waits and parallel commits under Narayana, and time the phases".

## Bottlenecks

- **The manager is not one.** With `no_op` it commits 179,727/s (2.4), at 106 µs of CPU each.
- **The sailing is bound by thread wake-ups.** A booking made nine requests and 24 context switches, and half of its 1.28 ms of CPU was in the kernel. Booking threads had 22% of
  the samples, gRPC's threads 17%, the nodes' request threads 19% and the manager's log 4%; 33% were idle. The kernel's wake-up and switch paths had 21%, and no function
  in user space reached 1%. With 256 threads a JVM, 24,993/s (78) left 15% idle.
- **Skewed rows are bound by the hottest key's hold time.** By calculation, 1.1% of the bookings update the first node's hottest row. A booking took 2.2 ms for its operations,
  1.8 for its votes, 1.2 in the manager and its log, and 3.2 for its commits. Holding that row for about 6 ms allows 15,000/s. The other threads wait for the hottest rows, which sets p99.

## Options

One run each. An asterisk marks a run on a busy host.

| Variant | Zipf 0.7 | Sailing | Verdict |
|---|---|---|---|
| Base, retrying as the node advises | 11,271 (192), 12,669 (317) | 16,721 (26), 7,448* (57) | |
| PostgreSQL | 4,871 (811) | | |
| `asyncPrepare` and `asyncCommit` | 7,908* (897) | | No gain shown |
| Plain queueing with a lock timeout | 11,910 (967) | | Worse p99 |
| Four waiters, who wait 8 or 16 hold times | 10,661 (465) | | No gain |
| Turns of 60% | 12,973 (289) | | Kept; see below |
| One network thread and a fixed window | 11,161 (227) | 18,486 (23) | A fifth less CPU in the JVMs, but that thread is 93% busy |
| One wake-up for all siblings' responses | | 14,481* (30); with one network thread, 21,287 (21) | Within the noise |
| No inline syncs | 13,732 (313) | 18,418 (24) | Within the noise |
| One request thread a node | | 20,926 (25); without inline syncs, 19,394 (25) | Within the noise |
| `Execute` does not wait for durability | 13,548 (123) | 20,172 (25) | Breaks a guarantee |
| All commits at once | 13,871 (60) | | Splits a booking after a heuristic rollback |
| Deferred locks, in order | 10,590* (371) | 23,257 (23) | |
| Deferred locks, in parallel | 17,657 (436) | 29,141 (15) | Kept |

On 8-core VMs with one JVM. The skewed runs have 256 threads:

| Variant | Bookings/s | Gave up |
|---|---|---|
| Skewed, base | 5,717 (860), 5,933 (946), 6,062 (811) | 55, 63, 59 |
| Plain queueing | 6,275 (1,786), 8,910 (1,237), 5,695 (1,819) | 0, 0, 0 |
| Turns of 60% | 5,964 (922), 7,379 (803), 6,362 (901) | 5, 0, 6 |
| Two waiters; younger work waits 3 hold times | 6,100 (967), 7,677 (762), 6,439 (959) | 85, 30, 56 |
| That wait with turns of 60% | 5,442 (909), 5,244 (975), 6,630 (725) | 7, 19, 6 |
| Sailing, base, nine runs | 4,195 to 6,871 | |
| One wake-up | 6,085, 5,689, 5,423 | |
| One network thread | 3,666, 6,274, 6,072 | |

## Decisions

**Retried work defers its unconditional writes, and locks its nodes in parallel.** [java-deferred-locking.md](java-deferred-locking.md) and
[java-sibling-requests.md](java-sibling-requests.md) rejected that for three reasons, which do not apply here:

1. Another participant may release read locks first. Narayana prepares in the order of enlistment, so only branches before every other resource defer, and none does with
   `asyncPrepare` or in a subordinate transaction. The [review](#review) corrected this rule.
2. Bookings can deadlock across nodes. For retried work, the nodes end that after one hold time.
3. "Sold out" would move to the commit. An operation with a bound is still sent at once, so the sailing's branch keeps its three round trips.

Work that reads every node gains nothing from it.

**Turns are 60% as long.** A turn averaged 1.5 hold times, and the backlog reached its deadline, probably because new requests took the gaps.

Three alternating rounds; the host was busy in the first two:

| | Bookings/s | Gave up |
|---|---|---|
| Skewed, before | 7,026 (918), 9,965 (528), 11,700 (326) | 35, 13, 0 |
| Deferred writes | 13,119 (545), 12,905 (524), 16,169 (391) | 14, 4, 1 |
| Both changes | 12,511 (401), 11,897 (414), 17,911 (301) | 2, 3, 0 |
| PostgreSQL | 3,639 (541), 4,098 (490), 4,846 (174) | 167, 111, 3 |
| Sailing, both changes | 16,855 (25), 20,435 (22), 23,595 (19) | 0, 0, 0 |
| `hot-keys.toml`, 512 in flight from 16 processes, before | 6,565 (668), 6,398 (983), 8,153 (545) | 0, 0, 0 |
| The same with turns of 60% | 6,737 (514), 7,276 (504), 8,468 (444) | 0, 0, 0 |

In ten more pairs on the 8-core VMs, with deferred writes, shorter turns left the median rate at 8,560/s, lowered the median p99 from 666 to 575 ms, and 50 bookings gave up instead of 198.

Skewed rows reach 3.4, 2.9 and 3.7 times PostgreSQL, with a lower p99 in two rounds; not in the quiet one. The sailing still misses 30,000/s, and its old and new client did not alternate.
The wrong guess was that the lock policy limited the rate: no policy changed it by more than the noise.

## Review

Reading Narayana's source and the retry rule found four faults:

- **Write skew.** Narayana prepares a `FirstResource` first, whenever it was enlisted, so it could release read locks before the deferred writes had theirs. A last interposed
  synchronization now sends them if the transaction has any other resource. Refusing the prepare and retrying was rejected, because each such transaction would run twice.
- The client read `asyncPrepare` from the bean, but Narayana copies it once. It now reads that copy.
- After an inner transaction's commit, a conflict at the outer commit cannot be retried, so deferral turned a retry into a failure. The inner transaction's first operation now sends the outer writes.
- Work was repeated although its rollback had found an operator's commit, which applied that branch twice. This did not depend on deferral.

A subordinate's XID names its parent, so the lookup of the transaction excludes it before the check of its class does.

Not measured: the cost of two synchronizations for each branch. A reader that is enlisted before the only writer votes `XA_OK`, so that transaction no longer commits in one phase.
