# The reply queue and the writer's state

## Problem

A booking under Narayana took 3.1 round trips in one phase, and 8.8 in two, where 2 and 6 were expected. A stream asked the log only for the sync of its first
held reply. A later vote's batch was due, but a leader leaves a due batch to a waiter, and that vote had none until the first was committed. A read that needed
both an epoch round and a sync also asked for the sync only after the round.

No test could see this. The server had its own queue, and the simulation called a second implementation, which held one reply at a time.

## The queue

`ReplyQueue` has no I/O. It is told the log's progress, and answers which reply may be sent, and which record and round the others wait for. `HeldReplies`
turns those answers into waits. Streams, unary calls and each simulated client use it.

| Check | Planted bug |
|---|---|
| Each simulated client compares a reply that it takes with the log's own sequence and round | `reply-sent-before-commit`, `group-reply-sent-before-round` |
| After each poll, the log's due sequence covers every held reply that is not deferred | `reply-sync-not-requested` |
| An isolated leader writes a client's second vote while the first waits | `directed-later-batch-not-sent` |

The second check would not have found the original bug, because a vote's append makes it due by itself. So the directed test was added. Its first version waited
80 ms for each vote, in which the idle timer wrote the batch, and the planted bug survived.

A spike of the same fix, at 10 ms between all machines, took a one-phase booking from 3.1 to 2.3 round trips, and two phases from 8.8 to 6.9, in one run each.
The fear was smaller batches at saturation. Three alternating runs of 4 s on an idle 32-core AMD EPYC VM, without LTO, with 1,024 branches in flight on six
connections, show none. The new build also has the rest of this entry, and the slower standby.

| Thousand branches/s | `4f113357` | New |
|---|---|---|
| A group | 94.5, 97.4, 99.2 | 96.9, 97.7, 101.4 |
| One node | 113.3, 124.2, 104.9 | 109.2, 117.5, 110.6 |

[Provisional replies](follower-confirmation.md) are copies in a queue of their own.

## The writer

`WriterState` had 20 fields. Three files changed them, and four conditions in those files decided who takes the next batch. Now `pipeline.rs` describes the stages,
the sender and the head file are enums, and `plan_next_batch` is the only such decision.

- A batch that a waiter could not write, because its file has a hard link, returns to the queue as a closed one. That replaced a slot for handing it over.
- `committed` and `durable` had advanced together since [the leader's sync became required again](bugs/last-leaders-disk-lacks-commits.md). One remains.
- Each deferred reply had its own timer of 5 ms. A [deferred response](request-path.md#deferred-responses) has no waiter, so the log has one timer instead.
  Its first version closed the batch at every expiry. Each closed batch takes a sync, so a disk with syncs of 10 ms would have fallen behind for good. Reading the
  code found that, and `deferred_records_that_arrive_during_a_long_sync_share_the_next` tests it.

Rejected: one task for each log that starts all batches, so that waiters are passive. It would stall the log whenever its thread runs a large request, whereas now any
waiter's thread can take the batch.
