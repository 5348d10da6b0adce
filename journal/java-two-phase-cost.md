# Winning back the two-phase path under Narayana

## The problem

The fixes of format 3 cost 24 to 38% of the bookings with one resource for each store. Two costs were in the client's decision log. A transaction synced [its range](bugs/old-log-rolls-back-database-branch.md) before its first prepare, which was a fifth serial sync. And each batch extended the file, so its sync waited for ext4's journal: a median of 481 µs, against 254 for an overwrite.

## Options

All runs used a 32-core AMD EPYC VM with ext4 and syncs of 0.27 to 0.47 ms, nodes built without LTO, and `--backend xalog --jvms 4` with Zipf 0.7. Every audit passed. They are short, so they only rank options. Atomikos uses the same log, and was not measured.

With 8 threads in each JVM, three alternating rounds of 7 s gave:

| Variant | Bookings/s | Change of the median | Kept |
|---|---|---|---|
| None | 3,257, 3,703, 3,559 | | |
| Zeros ahead of the log's end | 3,844, 4,324, 4,153 | +17% | Yes |
| Numbers reserved in advance | 4,147, 3,913, 4,336 | +17% | Until it [split a booking](bugs/log-copy-splits-later-booking.md) |
| A removal waits for the next batch | 3,310, 3,696, 3,548 | 0% | No |
| Zeros and deferred removals | 4,184, 3,993, 4,408 | +18% | |
| Zeros and reservation | 4,823, 4,710, 4,733 | +33% | The zeros |
| All three | 4,909, 4,726, 5,003 | +38% | |
| All three, and all commits at once | 5,798, 6,199, 5,915 | +66% | No |

- **Deferred removals** were the wrong guess: under load, the writer is already syncing when one arrives. They also widen the interval in which a crash leaves [a finished record](bugs/k66-narayana-keeps-finished-record.md). The commit "Take two costs of the JTA decision log off the commit path" has them, and the next removes them.
- **All commits at once** calls `SiblingRequests.startCommits` before the wait in `XalogXaResource.commitPrepared`. It adds 20%. But if an operator has rolled back the first branch, the booking then [splits](java-sibling-requests.md), where today it rolls back whole. Doing so only for votes younger than 50 ms would make that rare, not impossible.
- **Writing the range without a sync** was not built. It survives a JVM's crash, but after a power loss every running transaction would need an operator.
- **A fixed reservation** was rejected earlier, because a copy of an idle log would claim the next transactions, however late they come.

## The result

The commits before and after the change alternated three times, for 25 s after a warm-up of 20 s:

| Threads in each JVM | Before: bookings/s; p99, ms | After |
|---|---|---|
| 8 | 2,815, 3,493, 2,925; 17 to 25 | 4,244, 4,611, 4,331; 13 to 15 |
| 64 | 10,868, 11,995, 11,972; 324 to 360 | 13,054, 10,711, 12,940; 369 to 498 |

With 64 threads the ranges overlap, so no gain is shown there, and the p99 is higher. The host was busiest during the run of 10,711. The targets of 7,000 and 20,000 are missed.

## Why the reservation seemed safe

It has been [removed](bugs/log-copy-splits-later-booking.md), and a decision now takes [two syncs](bugs/damaged-last-batch-splits-booking.md), so the figures above predate both.

Recovery presumes a rollback only for a number in a range of its log. Each batch now extends the range by the numbers that the JVM was using in 10 ms, as measured over at least that time.

**After a crash,** the range must contain every transaction that may have prepared. A transaction skips its sync only if both the durable range and the latest batch's contain its number. Every later batch contains it too, because the number is added under the same lock. The second condition matters because a batch may shrink the reservation. A reserved number that was never used names no branch.

**A lost log** has no range, and one from an earlier run has none of this run's.

**An old copy of this run's log** is outside the fault model, and its exposure grows by a bounded amount. It could already split the transactions that were running when it was taken. It can now also split those that got the reserved numbers: 10 ms of load, beside bookings that themselves last 7 ms. If the load stops right after the copy, those may begin much later, but they are no more. As before, such a transaction must still be in doubt at the restore, and a xalog branch follows a xalog sibling that has committed. The log writes a changed range every 100 ms, so about 200 ms after the last transaction a copy has no reservation.

The clock only sizes the reservation.

The zeros change no format. A block of zeros was never a valid batch, and the synced length still reveals a lost one.

## Three syncs

This section describes `6fc8198a` and `aac6a948`. The mechanism [was removed](#why-three-syncs-were-removed), so the current client is the row "Four".

The first commit had to be answered before the others were sent, only to learn that no operator had rolled its branch back. That needs no sync. It now has `responds_before_sync`; the client then repeats it beside the siblings' commits, and awaits them all as before. So Narayana still forgets its decision only after every commit is durable.

If the node loses that commit, and an operator rolls the branch back before the repetition, the siblings commit and the caller gets `HeuristicMixedException`. A node that is down for its first commit has always let the siblings commit too. `NarayanaTest` covers both results of the repetition.

The other attempt answers every commit before its sync, which leaves two. It would have to keep Narayana's record until later acknowledgements, and even then a reported booking could have no durable commit if a zone lost both the JVM's disk and the leaders. `6fc8198a` has it, without that record, as `xalog.commitSyncs=0`.

The clients of `295687de` and `6fc8198a` alternated on the same nodes, for 5 s after a warm-up of 10 s. The later runs also had [longer lock queues](lock-queue-depth.md). The host was busy in the first round. Cells are bookings/s:

| Serial syncs | Nodes, 8 threads | Nodes, 64 | Groups with TLS, 64 |
|---|---|---|---|
| **Four** | 2,805, 4,495, 4,481 | 9,983, 13,079, 12,331 | |
| Three, removed | 5,250, 5,305, 5,732 | 15,714, 15,146, 16,717 | 8,645, 8,336, 9,594 |
| Two, removed in `aac6a948` | 4,563, 6,701, 7,088 | | |

Three runs with 64 threads aborted 2 to 8 bookings. Both targets are still missed. With syncs of 0.35 ms and nothing else, 32 threads would commit 30,000/s. But each serial sync takes about 1.2 ms of a booking here, where eight logs share one disk, and about 2 ms remain without any.

## Why three syncs were removed

A model that had not written the change specified the second phase for Spin, in `crates/xalog-coordinator/model/jta_commits.pml`. With `EARLY_RESPONSE`, this schedule splits a booking:

1. The first node answers its commit before the sync, and the client sends the siblings' commits.
2. A power loss or a failover loses the first commit, so the branch is in doubt again.
3. An operator rolls it back before the repeated commit arrives.

With four syncs, the client is still waiting for the first response, learns of the rollback, and Narayana rolls the booking back whole. The comparison with a node that is down was wrong for outages shorter than the request timeout, which include a normal failover.

| Variant, with two nodes | Result |
|---|---|
| Four syncs, also with three nodes | No violation |
| Three syncs | The split above |
| Three syncs without an operator, or without lost commits | No violation |
| All commits at once | A violation |

The caller was told of the split, and the runbook tells the operator to stop the manager first. But sending all commits at once was rejected because that split would be rare, not impossible, and the same holds here. The removal costs the gain in the table above, about 20%. The commit "Wait for the first commit's sync before the siblings' commits" also removes the field, so an outcome in a response is always durable again.

Four syncs still split a booking if an operator contradicts a later branch, or the first one after a timeout or a crash of the JVM. So did [recovery from an old copy of the log](bugs/old-jta-log-races-with-commit.md). The model has no databases, expiry or restored stores.

## All commits at once, after all

Between zones, the separate first commit costs two of a booking's six round trips. The objection above was an operator's rollback, and a node can keep that out of the way: it now delays an operator's decision until the vote is 1 s old. The client sends all commits at once while the first branch's vote is younger than 500 ms. Only that branch matters, because a contrary decision of any other has always split the booking.

`jta_commits.pml` has the vote's age, and passes with two nodes. Each of these rules has a mutation that fails:

| Rule | Without it |
|---|---|
| The node delays the operator | The old split |
| A recovered vote counts as new | A failover loses the commit, and the operator precedes its repetition |
| The client checks the vote's age, and the protocol version of the stream that carried it | The node no longer delays, or never did |
| A rolled back first branch is a mixed outcome, unless its siblings have rolled back too | Narayana's reversal reports a rollback beside a sibling's commit |

The split is now rare, not impossible: it needs a commit that takes over 500 ms, and an operator in that interval. So does a decision that reaches the node together with the vote, which the delay does not see. The caller is told. The node takes the vote's age from the wall clock, bounded by the branch's monotonic age, so the vote itself reads no further clock.

`benchmarks/fleet --two-phase --equal-delay` ran 100 bookings/s with 20 ms on every link, on 8 cores of a busy VM with data in tmpfs. Both clients used the same nodes, which request a sync for every held reply. Two alternating rounds measured 4 s after 8 s, and every audit passed.

| Client | p50, ms | Round trips |
|---|---|---|
| `4f113357` | 129; 129 | 6.5 |
| Now | 87.0; 87.6 | 4.4 |
| Now, reading first | 135; 134 | 6.7 |

The fractions include the CPU time of cold JVMs. On cores with a load average above 100, three rounds with 30 ms gave 254, 270 and 202 ms before, and 201, 205 and 157 after. `jta-check --rounds 24` had 216 faults, 67,930 committed bookings and no violation. It has no operator.

Two changes of the decision log came with it. Syncs in tmpfs cost nothing, so **their gain is not measured.**

- **The start record** is requested at Narayana's second enlistment, and overlaps the work. A booking that buffers all its writes has almost no work to overlap. Atomikos has no such event.
- **A removal** took two syncs, which the next booking's start record could wait for. It is now written without one, and the next batch overwrites it, so only the last batch can be torn, as before. Keeping it in memory until that batch† would widen [the interval of a finished record](bugs/k66-narayana-keeps-finished-record.md) to 100 ms for every crash of a JVM, and not only for a power loss.

**Overlapping PostgreSQL's vote** was not built. Narayana calls the resources in order, so it helps only if PostgreSQL is enlisted first, and the fleet's branch would need a vote that the manager has not asked for yet. It would save one of seven serial syncs.

### A model tester's runs

| Check | Result |
|---|---|
| 545 bookings on two or three stores, with an operator's commit or rollback of random branches after the votes, during pauses, restarts, failovers, held requests and reset connections. Some nodes and members ran `4f113357` | 525 callers got the true outcome or `HeuristicMixedException` |
| The other 20, in which the operator's branch stayed unreachable beyond the request timeout | 19 got success and one `RollbackException`, although the operator had decided the other way. So did 6 of 68 with the client and nodes of `4f113357`. No answer exists that the caller could wait for, and the manual now says so |
| 182 more on groups, with follower confirmation and without an outage of that length | Each caller got the true outcome or `HeuristicMixedException` |
| 69 power losses of the decision log's volume and kills of the JVM, during the work, after one or all votes, the decision, one commit or the removal, and at random times. Every third JVM had the client of `4f113357` | No booking was split, lost or left in doubt. The checker reports a row that is deleted on one store |
| A lock conflict on one store beside a failed condition on another, 500 times | Each caller got the condition |
