# Reads that do not wait

## Problem

In a model's trial of production use, one branch in doubt failed every read of a sailing that kept selling. A serializable report failed 6 of 6 times on a healthy fleet, and with `read_committed` it did not balance.

## `last_committed`

It is `read_committed` with another result at the timeout. A flagged reply waits for the end of the log, because without a grant the read does not know which decisions it reveals. It is refused in a branch, which could commit writes that depend on an outdated value.

## The index at one instant

| Option | Verdict |
|---|---|
| MVCC | The cleaner's proofs assume one live version |
| Freeze the memtable, as a checkpoint does | Each snapshot adds a run, and enough of them slow every lookup and throttle writers. That needs sharing and a rate limit |
| Copy the memtable under the locks | Up to 24 MiB inside the hold |
| **Copy each of its 256 shards before that shard's next insert** | Chosen. An insert tests one empty list. A blocking job copies the other shards after the hold |

Only the last was built.

## Who carries the rule

| Option | Verdict |
|---|---|
| Each client, with shared test vectors | Three copies, each of which must parse contexts and know about releases, expiry and restores |
| The nodes call each other | Stores never do, and have no credentials for it |
| **The client passes every store's opaque message to every store** | Chosen. A client is one loop. A store refuses a step without all messages of the previous one, so no client can cut before every store holds |

That takes five rounds, and the hold spans one. The traffic is the fleet's branches in doubt times its stores.

`snapshot_id` is a field of `Get` and `Scan`. A call of its own would have needed a copy of the server's memory accounting for `Read`.

The rule differs from a backup's, where all votes mean a commit. On a live fleet the owner may still withdraw one, so the snapshot subscribes to the branch's real decision. Looking that up later fails, because the outcome is released within a second.

The design flagged every hidden two-phase branch, which under load is nearly every page. A branch that votes after `CreateSnapshot` arrives cannot have been acknowledged before it. So step 1 waits for the earlier votes, until they are 200 ms old, and only those that remain are flagged.

## Holds for applications

A backup's hold needs the operator role. A timeout alone would let an application repeat holds without a gap. A store therefore charges each hold its full 200 ms, refunds the unused part, and repays at a tenth of real time.

## Export

A flagged export could omit an acknowledged booking from a migration. Finding that out at the page could waste hours, so `exact_prefix` makes the creation fail instead. `--last-committed` turns that off.

## Checks

The simulation ran 100,065 crash schedules in 2,669 seeds without a violation, in a development build. It catches each of the 12 planted bugs, within 152 seeds. Before that it found three things:

- A reused XID found its own expired commit, which was still in the index, and its undecided writes were shown. The evidence now ignores the outcome of an XID that is prepared.
- Endless checkpoints on a full volume; see [retention](retention.md).
- The single-node workload decides two qualifiers of one global ID differently. That is no transaction, so with snapshots it uses distinct format IDs.

| Real processes, one branch in doubt throughout | Snapshots that balanced | With a flagged booking | Faults | Failed reads |
|---|---|---|---|---|
| Rust coordinator, marked and unmarked, 3 groups; 100,308 bookings, 13,806 cleaned segments | 1,000 of 1,000 | 12 | 50 leaders killed; the coordinator closed in mid-booking every 3 s | 35 expired |
| Narayana, one resource and one for each store, 2 groups; 9,576 commits | 1,973 of 1,973 | 235 | 26 leaders and 14 JVMs killed | 4 expired, 9 refused, 14 unanswered |
| The same with the cleaner run before each fault; 14,764 commits, 944 cleaned segments | 2,492 of 2,492 | 414 | The same | 5 expired, 8 refused, 7 unanswered |

```sh
XALOG_SNAPSHOT_COUNT=1000 cargo test --workspace --test snapshots -- --nocapture
mvn -f clients/java -pl manager-tests -am test -Dtest=FleetSnapshotTest -Dxalog.test.snapshotCount=1000 \
    -Dsurefire.failIfNoSpecifiedTests=false -Djunit.jupiter.execution.timeout.mode=disabled
```

## First measurements

A 32-core AMD EPYC VM with one disk, a 0.45 ms sync, and an optimized build without LTO. Other builds and tests kept its load average at 130 to 250, and the runs took seconds. These figures rank options and no more.

**Hold, target 10 ms.** 40 single nodes; the longest hold of any store, from `xalog_snapshot_hold_seconds_total` around each `xalog export --endpoints --prefix none --last-committed`.

| Bookings/s | Snapshots | Minimum | Median | p90 | Maximum |
|---|---|---|---|---|---|
| 0 | 50 | 8.9 ms | 18.3 | 26.9 | 29.0 |
| 1,000 | 25 | 10.1 ms | 20.4 | 33.9 | 68.3 |

A booking's own median was 218 ms in the second run, so this is probably the wait for a CPU.

**Cold scan, target half of the disk's limit.** `xalog export` of 2 million rows of 424 bytes to tmpfs, with 8 connections, a 32 MiB cache, a 256 MiB memory limit and the files evicted. `fio` read 1,600 to 1,800 MB/s sequentially, and 490 to 520 MB/s in random 4 KiB blocks. Three alternating runs each:

| Rows imported | Reads of a page | Thousand rows/s | MB/s from the disk |
|---|---|---|---|
| In key order | One at a time | 481, 543, 580 | 203, 229, 245 |
| In key order | All prefetched | 620, 757, 619 | 262, 320, 261 |
| Shuffled | One at a time | 153, 182, 198 | 73, 96, 102 |
| Shuffled | All prefetched | 311, 291, 372 | 153, 190, 212 |

The prefetch stays. It reaches about 16% of the sequential limit and 37% of the random one. The shuffled store read each block about once, probably because an import sorts each commit's rows. A store that bookings have rewritten will need a block for each row, and was not measured. Nor was the share of the export's JSON encoding.

**Bookings beside a scan, target 1.5 times their p99.** 1,000 bookings/s on the shuffled store for 6 s, while exports repeated:

| Scan | p99, ms |
|---|---|
| None | 12.9, 11.8, 6.5 |
| One read at a time | 96, 63, 59 |
| Prefetched | 114, 65, 55 |

The first guess was that the prefetch floods the disk's queue, but the loss is the same without it. That was a wrong conclusion from an overloaded machine.

## On an idle machine

The same kind of VM, with a sync of 0.3 ms and builds without LTO.

**The hold** was the wait for a CPU, and needed no change. In one run of `benchmarks/cold/snapshot-hold --rate 10000`, with 2,000 rows on each of 40 single nodes, 50 snapshots held for a median of 4.3 ms, a p90 of 6.4 and at most 10.0. Three later runs at 30,000 bookings/s, with 20,000 rows on each node, had medians of 7.0, 6.0 and 5.4 ms, p90s of 9.7, 8.1 and 6.9, and maxima of 15.6, 12.6 and 8.6. Groups were not measured.

**The scan** put up to 8 times 4,096 reads in the disk's queue, and each of a booking's reads and syncs waited behind them. On a busy machine, with 2,250 bookings/s and a temporary switch every 4 s:

| Reads in flight | Thousand reads/s of the disk | Bookings' median, ms |
|---|---|---|
| No scan | 7 | 1.5 to 3.8; once 9.2 |
| 8 | 9 to 53 | 1.9 to 6.7 |
| **16** | 17 to 64 | 2.3 to 4.4; once 8.7 |
| 32 | 27 to 76 | 3.2 to 5.1; once 9.3 |
| Up to 512 | 50 to 89 | 10 to 23 |

Scans also took bookings' admission permits and blocking threads. They now have four permits and background threads of their own, and pages of 256 KiB. The gains of the last two were not isolated. The export no longer builds a JSON tree for each row.

In the [runs of cold reads](cold-reads.md#bypassing-a-full-page-cache), with the median of each second's p99:

| | 13b8a6d0 | After |
|---|---|---|
| p99 alone, ms | 4.0; 18.8; 5.2 | 3.3; 3.9 |
| p99 beside the scan, ms | 19.3; 30.1; 76.3 | 4.0; 5.2 |
| The node's reads, MB/s, about 35 of them for bookings | 376; 295; 218 | 307; 257 |
| JSON written, MB/s | 331; 164; 98 | 51; 39 |

Bookings keep their p99 within 1.2 to 1.3 times. The disk's best rate of random reads was 533 MB/s on another such VM, so the scan has 42 to 51% of it beside bookings. A store in key order was not measured.

### The cost: fewer rows for each read

The last row is the price of keeping a scan out of a full page cache. A commit sorts its rows, so a scan soon returns to each page of a large import, and a direct read fetches that page once for each row. Rows that bookings wrote one by one should have no such reuse.

| With 16 reads in flight, on a busy machine | JSON without bookings, MB/s | Bookings' worst median of a second, ms |
|---|---|---|
| Through the page cache, commit 0d520d13 | 245, 273, 201 | 97, 12, 21, 6.8, 66 |
| **Direct once the cache is full** | 123, 112, 110 | 4.2, 2.4; on the idle machine 2.8 and 3.5 |

In both stalls the node read 400 to 520 MB/s and returned under 60, so its small page cache was probably thrashing. Other work disturbed all five runs. Bookings come first, so the direct reads stay. Exports now [read in the order of the log](log-order-scans.md).

## The hold's tail

A store holds until the slowest store has answered the second step. A single node syncs small batches on its request thread, so that answer, and the third step, waited behind a sync. Two changes were built behind temporary switches, and alternated from snapshot to snapshot. The machine was an idle 32-core AMD EPYC VM with one disk, the build had no LTO, and 40 nodes of 20,000 rows ran 30,000 bookings/s. Each of three runs had only 6 to 10 snapshots for each variant, and the host delayed the second run.

| Variant | Median hold, ms | Maximum |
|---|---|---|
| Before | 8.0, 11.1, 7.2 | 9.2, 14.5, 7.8 |
| **No inline sync from the first step to the cut** | 4.9, 7.3, 4.6 | 7.5, 13.1, 8.2 |
| A hold ends after 8 ms, and the client starts again; the sum of its attempts | 6.2, 15.3, 6.6 | 11.7, 25.6, 17.5 |

The short timeout bounds each pause, but adds pauses, and would fail every creation from a distant client. The suspension should also save about one sync where each node has its own disk, which was not measured. A leader that sends ahead has no inline sync, and gains nothing.

| Target | Result | Roofline | Attempts | What bounds it |
|---|---|---|---|---|
| At most 10 ms | 24 of 25 holds; **missed** by one of 13.1 ms | One round to 40 stores, for which [a fleet backup](fleet-backup.md) took 3.3 to 7.2 ms under the same rate | The two above | Probably the slowest of 40 processes' waits for a CPU, which they share with the load. The tail followed the host's delays |
