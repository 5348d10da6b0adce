# An independent check of JTA

## Problem

The [single resource](java-single-resource.md) moves the commit decision into the Java client. Its author's tests script one fault at a time, and neither `xalog chaos` nor `recordcheck` runs a JVM. A model tester that had written none of the client or the node built [`record-check`](../docs/testing.md#jta-record-check), and reviewed both.

## The promises

| Promise to an application | Check |
|---|---|
| If `commit()` returns, the booking is durable | `LOST` |
| A booking commits on all of its stores and in PostgreSQL, or on none, whatever was reported | `SPLIT` |
| After `RollbackException` or a failed operation, nothing commits | `FALSE_ROLLBACK` |
| `resolveOutcome` is right | Its answer replaces the report in the checks above |
| `Retries` never repeats work that may have committed | `REPEATED` |
| Undecided writes are invisible | `UNCOMMITTED_READ`, also for attempts that roll back |
| Transactions, scans and single reads are strictly serializable, also with deferred locks | `NOT_SERIALIZABLE` |
| A counter is the sum of its committed increments | `WRONG_COUNTER` |
| Another JVM or `xalog resolve --watch` frees a lost JVM's keys in 5 s | Required before the JVM is replaced; the time is only reported |
| A JVM that restarts with its log finishes its two-phase transactions | `IN_DOUBT` |
| An interrupt or a manager's timeout changes none of this | Both occur throughout a run |

These are left to the client's own tests: the Spring starter, the refusals of `xalog.diskless`, an operator's decisions, old disks, virtual threads, and that `close()` leaves nothing in doubt. A run does send SIGTERM, but mostly with links down.

## Design

**Each attempt inserts a row with its ID in every participant.** The final rows say what has committed, so an unknown outcome needs no search. Each write also records the version that it replaced, which makes serializability a cycle search in one graph.

**Partitions use a proxy for each JVM,** to which its `jdk.net.hosts.file` maps the members' host name. The runs below used `https.proxyHost`, which the client now ignores. A forwarded port alone would not do, because the client also connects to the addresses that members report. A blocked link delays its bytes, so a dead JVM's vote can arrive after the takeover.

Three first attempts were wrong:

| Attempt | What happened | Change |
|---|---|---|
| Faults at random times | Ten JVMs ended with 9 commits running in all | Before a fault, a JVM's threads wait, and start their commits together |
| Interrupts of every thread | A planted bug gave 32 false rollbacks and no repeated booking, because an interrupt ends `Retries` | Only one thread is interrupted, and that bug now repeats bookings |
| Volumes in the shared mount namespace | Other tests' namespaces kept a stopped file system alive, so its remount gave `EIO`, even after 2 minutes of retries | The run has its own namespace |

## Runs

They used the development build on a shared 32-core machine, whose load average was 40 to 250, so the counts are no throughput. None had a violation. The first used the earlier replication control plane.

| Groups | Faults | At once | Attempts and reads | Committed bookings | Outcome unknown or unreported | Of those, committed | Particulars |
|---|---|---|---|---|---|---|---|
| 3 | 48 | 3 | 16,997 | 9,063 | 89 | 32 | Power loss; `--ordered-id-retention=30s` |
| 4 | 192 | 4 | 62,717 | 32,708 | 298 | 100 | Power loss; `--watch` |
| 2 | 240 | 6 | 52,794 | 29,869 | 95 | 45 | Mostly partitions; `--ordered-id-retention=60s` |
| 3 | 216 | 5 | 53,970 | 27,727 | 523 | 174 | Power loss; only JVMs resolve |
| 4 | 40 | 1 | 72,783 | 40,416 | 118 | 58 | Only lost JVMs |
| 4 | 168 | 4 | 76,841 | 39,429 | 549 | 224 | Power loss; the client's shared network thread |

A lost JVM's keys stayed locked for these times. With overlapping faults, the time includes any outage of a store or of the surviving JVMs.

| Fault | Alone: median, maximum | Overlapping faults: maximum |
|---|---|---|
| SIGKILL | 2.1 s, 2.5 s (20 times) | 4.9 s |
| Its connections stay open and silent | 2.3 s, 2.6 s (20 times) | 5.5 s |
| Every JVM is killed, and `xalog resolve --watch` runs | | 1.9 s |

Each JVM ran only tens of transactions a second, so the decision log's [reserved ranges](java-two-phase-cost.md) were hardly used.

## The checker can fail

`HistoryCheckerTest` corrupts a history for each kind of violation. `check-planted-bugs` caught all eight of its patches, `resolver-presumes-abort` only in its second run, and `reader-unlocks-early` with the one cycle that a run reports.

Two further bugs are not among them. A release before every acknowledgement survived 60 partitions, probably because a resolver finishes the commit before the release is due. An owner that ignores the fence needs its rollback to arrive between a resolver's fence and commit, and was not run. Each fails its test in `OneSyncCommitTest`.

## Findings

Neither the runs nor the review found a wrong answer. The review followed each [rule](java-single-resource.md) through the client, and read the node's rename, fences and [watermark](ordered-ids.md).

| Finding | Found by | Status |
|---|---|---|
| `CLOCK_MISMATCH` and `OUTCOME_EXPIRED` renewed the fleet's IDs, but ended `Retries`. With a retention below 2 hours, every JVM failed bookings periodically | Review; 68 failures in a run of 2 minutes | Fixed |
| A session could join another fleet's branch. No fleet would then reach all stores of the transaction | Review; a test | Fixed |
| A rollback at Narayana's timeout could overtake the branch's first request, which then failed for good with `DUPLICATE_XID` or `OUTCOME_RELEASED` | The runs' counts of errors | Fixed |
| JVMs that resume from one memory image share their IDs, and release each other's outcomes | Review; not reproduced | A [stated limit](../docs/java-client.md#commits) |
| Atomikos drops the `OutcomeUnknownException`, so its caller has no XID for `resolveOutcome` | The runs | A stated limit |
| Agroal 3.2's recovery resource can throw `NullPointerException` from a rollback, which Narayana logs | The JVMs' logs | Not xalog's; nothing stayed in doubt |

The owner skips its conditional rollbacks if a store has refused the vote with `STORAGE_FULL` or `PERMISSION_DENIED`. That is safe only while a node never sends either after it has appended the vote, and while the client reports every failed stream as `UNAVAILABLE`. Both hold by reading.
