# Range deletes, keys-only scans and estimates

Removing last year's rows took a client loop that downloaded every value, at 53,000 rows/s in a trial by a model. The goal was 500,000 rows/s in the store, beside bookings. Moving a range between stores will need the same operation for its cleanup.

## Design

An option marked † was rejected by argument, and not built.

| Question | Choice | What lost |
|---|---|---|
| What is logged | Ordinary deletes, so the format, the feed, snapshots and the cleaner are unchanged | A range tombstone†: it reaches every reader of the index, and the cleaner needs each dead value's position anyway |
| How it is called | An operation of `Execute`, which has access rules, admission and the full volume's rules already | Its own call†; a background job in the store†, which needs replicated state, a status and a way to cancel |
| Its transaction | The only operation of a one-phase commit, so no lock ever waits for a client | A commit in a second request†: the count would always be exact, but a paused client would keep 2,048 locks |
| Locked keys | Tried once and skipped, without a range lock | Waiting†: one branch in doubt stops the delete, and the batch's other locks stop bookings |
| All rows by accident | The node requires an `end_key` or a `prefix`, and computes the prefix's end itself | A check in each client† |

A lost response is settled with `Rollback`, which also keeps a late batch from running after the loop has ended. If the batch had committed, the counts become lower bounds and say so.

**A new key of a branch in doubt is not in the index.** A scan alone would report success, and the row would appear later. So a batch first lists the keys with a writer, and scans afterwards. In the other order, an insert that commits between the two steps is in neither list. The scanned entries serve as the replaced values if no commit has changed the range by the time it is locked, which saves a lookup for each row. A batch covers at most two tables of each run, so a second pass over a billion tombstones is many short requests.

For the cleanup after a move, `run_delete_range` is where a batch would first lock and check the range's ownership. That mode is not built.

## Measurements

One group of three processes on 8 cores of an AMD EPYC, on loopback, with one disk (append and sync 0.2 to 1 ms) that other builds used meanwhile. It has 14 million rows with keys of 23 bytes and values of 60. Only the last column has the link-time optimization of the release profile. The runs are short and were not alternated, so they rank options and no more. Rates are in thousands of rows a second.

| | First version, `385f6c67`, in two sessions | Now | Now, in the release profile |
|---|---|---|---|
| A Python loop of `scan` and batched deletes, 100,000 rows | 61 to 76 | 65 to 67 | 64 to 82 |
| `xalog delete`, 600,000 rows | 307, 341, 328; 258, 263, 255 | 399, 393, 378 | 484, 438, 399 |
| Python, 300,000 rows | 231, 302, 238; 222, 231, 218 | 350, 327, 289 | 356, 339, 396 |
| Java, 1 million rows | 228; 222 | 258 | 358 |
| `xalog delete`, 6 or 7 million rows in 13 to 42 s, with the cleaner running | 243; 169 | 275 | 464 |
| Batches of 256, 1,024 and 2,048 keys, from Python | 76 to 99; 154 to 191; 194 to 246 | 80 to 86; 193 to 237; 267 to 307 | 107 to 113; 284 to 288; 392 to 443 |

100 rows take 4 ms from Python or Java, and 16 ms from the command line. `scan --keys-only` prints 1.7 million rows/s, and `scan` 0.7 million.

The first version asked the range table for writers. That made each of the batch's own locks enter and leave an ordered set. It also inserted each key into the workspace by a search. A sweep of the lock table and a map built from ordered keys took the request thread from 3.1 to 2.4 µs a row; the two were not measured separately. The sweep visits every lock, so its cost grows with the keys in doubt.

The harness ran 5,000 bookings/s on other keys in an open loop, for 2 s each time. No booking failed or was retried.

| Bookings | Deletes | p99 in ms, first version | p99 in ms, now | In the release profile: deletes; p99 |
|---|---|---|---|---|
| Alone | | 4.7, 4.6, 8.0; 8.3, 5.4, 20.1 | 5.9, 6.5, 25.2 | 6.6, 5.5, 5.3 |
| Beside batches of 2,048 | 186 to 210; now 234 to 237 | 8.8, 8.6, 14.1; 27.0, 11.2, 20.9 | 16.1, 10.6, 17.5 | 321, 299, 389; 10.9, 13.7, 10.0 |
| Beside batches of 512 | 94 to 120; now 86 to 119 | 8.0, 8.9, 12.0; 24.6, 17.0, 25.0 | 11.3, 12.2, 15.1 | 132, 116, 148; 12.0, 12.8, 7.1 |

The guess was that smaller batches would protect the p99. They halved the rate and gained nothing beyond the noise, so the size is 2,048.

**The goal is missed,** by 3 to 20% from the command line, and by more beside bookings. A batch takes 4.2 to 5.1 ms: about 2 ms for the round trip and the replicated sync, and the rest on one request thread, in sequence. 500,000 rows/s needs 4.1 ms. Without link-time optimization, about a third of that thread's time sorts the new tombstones into the memtable's key order, which every later scan does although they are behind its start. The next steps are to skip that sort, and to overlap one batch's scan with the previous one's sync. Compaction, the cleaner and checkpoints take as much CPU time again.

## Estimates

Fences alone† count entries, and a row has one in each run that has written it, or a tombstone beside it. A range that was just deleted would appear twice as large. So the fences give only the covered bytes of each table. 512 evenly spaced blocks of those bytes are read, and 8 entries of each are looked up to see whether they are still the newest. Memtables are counted whole.

| Data | Rows | Error of the rows | Error of the bytes | Cost |
|---|---|---|---|---|
| Uneven: a tenth of the values 100 times as long, skewed overwrites, deleted ranges, three runs and two memtables | 420,000; 175,000; 250,000 | +0.4%; -0.5%; -0.8% | +3.0%; -2.4%; -0.8% | 1,114 reads when cold |
| Imported in order | 14 million; 1 million of them | Below 0.01%; +0.1% | | 27 ms for the command |
| Generated, with scattered keys and 557 MiB of index | 30,340,456 | +0.03% | | 1,040 reads of 8 MB in 0.17 s when cold, then 20 ms |

No index of 2 TB was measured. By extrapolation, its 800 tables add at most one root for each sample, and each further run adds a filter and sometimes a block. The exact count is bounded by the covered bytes, because a row limit† would not bound the tombstones that it passes.

## Tests

A third of the simulation's workloads send range deletes with `returns_keys`. The model checks the node's choice of keys, and then the reported keys as ordinary deletes. Three planted bugs, switched on in one build of the first version, were each found within 800 schedules: an insert in doubt that is not named, an outdated plan, and a refused lock that is ignored.

The changed workloads also gave the fuzzer of checkpoints a new input. Recovery had checked the counters of prepared increments only if the checkpoint had at least one counter, and the next checkpoint then panicked. It now always checks them.

## A second check

A model tester compared the rows, the counts and the change feed with a model, on real processes, and found no fault.

| Check | Count |
|---|---|
| Random bounds on binary keys beside keys in doubt, in the command line and in Python | 400 selections, of which 144 were refused without effect |
| Random bounds in Java | 200 |
| Random bounds under access rules | 200 |
| 300,000 rows in a group with field updates and a counter in doubt: a killed or paused leader, an interrupted or killed command, a snapshot | 7 runs |
| Increments that race with deletes of their keys | 3,021 |
| A full volume | 1,250,000 rows deleted |
| A node of 4f113357 | Refused by the command line and Python |
