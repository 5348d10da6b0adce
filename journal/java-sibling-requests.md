# Overlapping Narayana's serial calls

## Problem

Narayana prepares its resources one after another, logs the decision, and commits them one after another: seven serial syncs for three nodes, with hot rows locked meanwhile.

## What the managers permit

From the sources of Narayana 7.3.4 and Atomikos 6.0.0:

| Behaviour | Consequence |
|---|---|
| If the first commit reports a heuristic rollback, Narayana rolls back the rest. After any other first answer it commits them all | Commits overlap only after the first has succeeded. Sending all at once split a booking in the test, where Narayana would have rolled it back whole |
| After read-only votes alone, Narayana commits the last resource in one phase | Only a branch with writes starts its siblings' prepares, and it never votes read-only |
| Narayana ends a resource only just before its prepare | Another resource's prepare may still write to a later xalog branch. So no request overtakes another resource, which also keeps the order of commits and of read-only votes |
| Narayana ignores `asyncCommit` if heuristics are reported, as they always are under JTA | The setting gains nothing |
| With `asyncPrepare`, a read-only vote of the last resource hides another's refusal. In a trial, Narayana called a one-phase commit on the resource that had refused, and rolled back the others | Not recommended |
| Atomikos commits every participant whatever the first answers. I found no public way to learn which other resources are between two branches | No overlap under Atomikos |

A booking now waits for four syncs: the votes, the decision, the first commit and the others. A [later fix](bugs/old-log-rolls-back-database-branch.md) added a fifth before the votes. Asking for the first branch's state would not save one, because `GetBranch` also waits for the log's end.

An early vote counts only once the manager's `prepare` has collected it. Until then the branch cannot commit, so its rollback does not wait for an unreachable node.

## Options

All runs below were made on a 32-core VM with a load average of 75 to 138 from other work, and syncs of 0.5 to 4.4 ms, with the C1 compiler only. Waits for a core dominate, so they rank options at best.

One JVM, 16 threads, four stores of 50,000 rows, Zipf 0.7, three alternating runs of 5 s:

| Client | Bookings/s | p50, ms | CPU per booking, ms |
|---|---|---|---|
| Serial | 156, 129, 175 | 95, 111, 81 | 6.9, 7.8, 6.4 |
| Serial, with `asyncPrepare` and `asyncCommit` | 255, 184, 234 | 60, 80, 64 | 5.9, 7.6, 6.8 |
| Overlapped prepares | 227, 143, 212 | 62, 104, 67 | 4.8, 7.7, 4.8 |
| Overlapped prepares and commits (chosen) | 272, 194, 204 | 55, 76, 72 | 5.9, 5.0, 5.2 |
| The same with deferred locks, acquired in order | 197, 138, 266 | 78, 109, 56 | 5.8, 6.9, 4.4 |
| The same with deferred locks, acquired in parallel | 250, 315, 183 | 57, 47, 81 | 4.7, 4.0, 5.5 |
| A resource that does nothing | 2,430, 2,337, 1,753 | 5.3, 6.7, 8.2 | 0.27, 0.21, 0.19 |

The chosen client beat the serial one in each round, by 1.2 to 1.7 times. The asynchronous settings did about as well. Overlapped rollbacks were added afterwards and not measured.

**Pipelined operations were rejected.** The parallel row is their best case: every operation travels with its prepare (`waitsForLocks` is always false). Its gain is within the noise, and it gives up the application's lock order, so two bookings could deadlock across nodes. Pipelining that keeps the order must wait before the next node's request, and saves almost nothing. By default it would also move "sold out" from the call to the commit. It deserves another trial on a quiet machine.

## Against PostgreSQL

`benchmarks/jta/run` with four JVMs of 24 threads and 50,000 rows a store; three alternating runs of 10 s, before the node had its contention control. Every audit passed.

| Workload | Backend | Bookings/s | p99, ms |
|---|---|---|---|
| Zipf 0.7 | xalog | 269, 311, 366 | 2,572, 2,671, 1,655 |
| | PostgreSQL | 987, 961, 1,783 | 1,335, 1,229, 627 |
| | Nothing (one run) | 9,158 | 38 |
| Every booking on one sailing, other rows uniform | xalog | 563, 450, 448 | 350, 451, 422 |
| | PostgreSQL | 42, 63, 32 | 9,765, 6,783, 11,010 |

With contention control, one skewed run gave 343.

So the targets, 3 and 20 times PostgreSQL, were missed here, and with skewed rows xalog reached a third of its rate. xalog's processes got about 3 cores, and PostgreSQL's 5 to 7. A likely cause, not verified: the kernel had autogroup scheduling on, and each PostgreSQL backend has a group of its own. Of xalog's CPU time in one sample, gRPC's threads took 33%, the booking threads 31% and the nodes 29%.

## Tests

With the overlap off, four of the seven new tests in `NarayanaTest` fail. With its four safety rules removed, four fail, among them the other three.
