# One admission queue

## Problems

Each has a test on a real process that fails against the binary of `890b57d`.

| Symptom | Cause | The test against `890b57d` |
|---|---|---|
| Commits waited up to 10 s with their locks held | 4 MiB of throttled branches paused their stream | A request behind 100 writes of 128 KiB ran only after the first had timed out |
| Every read got `OVERLOADED` | Reads shared `--branch-memory` with branches in doubt | "branch memory would be 33554936 bytes" for a read of 5 bytes |
| Clients that stopped reading slowed the others | With the response pool full, a stream could hold one response, and that one waited for its sync | 1,000 pipelined commits took 1,000 syncs |

A node was also killed for its memory just as a throttle ended, when all waiters started at once. That run, on a cold 8 GB store, was not repeated.

## The queue

A stream is ordered, so pausing it for any request also pauses the decisions behind it. The node must read on, and can then only queue or refuse.
The price is that an unbounded pipeline, which used to be slowed, is now partly refused. Two tests that demanded no refusal now demand that a refusal leaves the XID unused.

| Option, rejected by counterexample and not built | Counterexample |
|---|---|
| Hold every new request at its arrival while 128 reads are on the disk | Whether it needs the disk is unknown then. With round-robin, a client with cached keys would get one request for each cold one of another client. So the queue has a list for each resource, and a request enters the second at its first miss. It still holds its earlier locks there. |
| One bound for all clients | One pipeline fills it. A client may instead hold as much as is still free, so half at most. |
| Estimate the background work's throughput and admit at that rate | Checkpoints and passes finish in steps of seconds. A rate that depends on the backlog alone settles at the same point. |

**The first version still had a herd.** 300 pipelined writes of 1 MiB overran a branch memory of 32 MiB: admitted branches passed the limit on unsynced bytes together, and then waited for the log in branch memory.
The wrong guess was that they accumulated before their thread ran them. Bounding those to 2 MiB did not fix the test; the bound stays because nothing else counts their memory. Counting admitted bytes as unsynced at once fixed it.

Two nodes with segments of 1 MiB, inserts of 1 to 16 KB, runs of 4 s, alternately. The 32-core AMD EPYC VM had a load average of about 70 from other work, and syncs took 0.4 to 24 ms.
`890b57d` is a release build and the queue an optimized debug build, so the rates rank nothing. The runs show that the clients cope: no booking failed, and every audit passed.

| | `890b57d` | With the queue |
|---|---|---|
| 4,000 in flight, bookings/s | 5,050; 6,161; 7,465 | 3,745; 1,516 (syncs of 24 ms); 8,639 |
| Retries | 1,938; 0; 0 | 3,872; 20,336; 4,578 |
| Peak resident memory of a node, MiB | 77 to 113 | 136 to 173 |
| 256 in flight, bookings/s, without retries | 8,502; 7,758; 8,221 | 7,850; 7,617; 6,122 |
| Import of 400 MB on 64 connections, MB/s | 50; 52; 67 | 63; 58; 62 |

The waiting requests that used to stay in the client's buffers now take up to 64 MiB of the node's memory.

**The mirrored simulation's rule changed with the contract.** It accepted `OVERLOADED` after 9 s without any confirmation, for a wait of 10 s. With 1 s for a wait of 2 s, seed 9002131 failed: the mirrors confirmed two records
after 2 s, the checkpoint still waited, and the node went on refusing at once, as designed. The rule is now that a record has been unconfirmed for 1 s, until 250 ms after its confirmation.

## Reads

A separate pool for reads would be filled by the reads that wait for the branch in doubt, each of which reserved over 4 KiB. So the first 4 KiB of a read need no reservation, and larger reads have a share that branches cannot take.

## Stalled readers

Closing a stalled stream would abort the waiting requests of a client that is only paused. Instead a stream's limit shrinks in proportion to what the others hold, so that ten stalled streams no longer exhaust the pool,
and it never falls below 1 MiB, half of the HTTP/2 window that each stream holds anyway.

## What remains

- A request of 64 KiB or more waits for its share of the 144 MiB being received, and the decisions behind it wait too. Senders that stall within such requests hold their shares for 10 s.
- The cleaner's pressure follows the bound on log space, not the volume's free space.

## Admission

New work waits in one admission queue in the engine. Decisions, `Recover`, probes and a branch's later requests never enter it, and it pauses no stream.

| Who waits | When | For |
|---|---|---|
| A new branch | Before it takes a lock | The write rate |
| A new branch or a `Read` | At its first cache miss | One of 128 disk read slots |

The write rate is unlimited until background work falls behind. It then falls exponentially from 2 GiB/s to 2 MiB/s as the backlog grows, and takes 250 ms to rise again.

| Backlog | Slows new branches from | Stops them at |
|---|---|---|
| Log that a restart would replay | 144 MiB | 240 MiB |
| Memtables, also on a full volume | 48 MiB | 72 MiB, where the cleaner waits too |
| The log's files | The cleaner's limit | An excess as large as the free space |
| Dead data | 8 times the free space | A full volume |
| Index runs that await a merge | The moment that there are too many | About 500 ms later |
| Unsynced log | | 32 MiB |

Connections are served round-robin, and one gets at most half of the room that the others leave. A request gets `OVERLOADED` after waiting for 2 s, or at once if:

- the queue is full: 8,192 requests, or an eighth of `--branch-memory` (at least 16 MiB), for each of the two resources;
- nothing has been admitted for 2 s; or
- its connection has 64 waiting requests, of which one has waited for 500 ms.

A shorter `remaining_time_ms` replaces the 2 s. The refusal carries a `retry_after_us` of 25 to 750 ms, which grows with the queue's delay.
