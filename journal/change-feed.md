# The change feed

## Problem

In a model's trial as a user, an outbox relay that read by key missed 205 of 7,774 events, and one branch in doubt blocked it. The head segments have every commit in order, but the cleaner removes them within seconds, and a commit names only its prepare record, which may be six hours back.

## Retention

These options were compared by argument. Only the chosen ones were built.

| Where the history is | Verdict |
|---|---|
| A pin whose first segment advances | A pin is in memory. After a failover the new leader may also list a removed segment again, and the pin's expiry would then recycle a listed file |
| A second log of decoded changes | Writes each value twice, on every member |
| **The removed file, renamed with the time of its removal** | Chosen. It costs one rename, needs no metadata, and an expired file is recycled as before |

| Where an old prepare record is | Verdict |
|---|---|
| Keep the log from the oldest prepare | 75 GB for one stalled branch |
| Log the values again at a late commit | A decision would need their space on a full volume |
| Copy undecided records out of each expiring file | Reads the whole log on every member, and a member that was filled by a transfer never had the file |
| **Sealed segments with prepare records enter the history too** | Chosen. The cleaner already relocates the record while it is in doubt. Its last copy is removed after the commit, so expiry in the order of removal keeps it long enough. The limits on size [follow the log's order](bugs/old-segments-displace-history.md) instead |

The cost is that such a segment counts whole against `--history-size`. A sealed segment of format 3 lacks the manifest's property, so [a start adds it](bugs/upgraded-stalled-commit-ends-feed.md) for the branches in doubt.

A member's history can have gaps, after a file transfer. Dropping what precedes a gap would be simpler, but a rolling restart would then erase the history of all three members. So files stay, "expired" is one member's answer, and the clients try the others.

## Reading

A reader pins nothing and the writer does not know of it. It verifies each batch by its tag, its checksum, its sequence numbers and the manifest's incarnations. A ring of recent batches in memory would save a read of the page cache, but would put work in the commit path and make catch-up a second code path.

A follower cannot tell from its log what a majority has until the next marker, or 32 batches later. A field in each append would still miss the last batch. The leader's heartbeat carries the position instead, which costs appends nothing, but cost a follower's consumer one tick: a p99 of 55 ms. So a member with a waiting subscription now also sends `WaitForConfirmation`, which the leader answers once that record is on a majority. One call serves all subscriptions, a group without any sends none, and a failed call leaves the heartbeats. That fallback hid a bug: the first version changed nothing, because the codec did not list the new tag.

## Continuing a snapshot that shows branches in doubt

A snapshot shows branches whose commits are not in its cut, so the feed repeated them. Skipping them alone is wrong for counters: another branch's commit in between logs a value that lacks their deltas. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Each client skips and adjusts | Three copies, and a stored position would lose the state |
| Log the shown branches, and name that record | A position of fixed size, but a snapshot would need a new record type and disk space |
| Wait for the decisions before the snapshot is complete | One stalled branch would block every snapshot |
| **The position lists their prepare records, and the member skips and adjusts** | Chosen. No client changed. A position grows by a few characters for each branch until its decision |

A one-sync branch is shown only if it commits, so a later counter depends on a decision that is further ahead in the log. The feed looks ahead for it before its first commit. It waits only where the snapshot refuses that counter too. If an operator rolls back a shown branch, the copy is wrong and the log lacks the old values, so the feed fails with `HISTORY_DIVERGED`.

With `--snapshots`, a consumer continues the fleet's snapshots from random commits. The 40 quick seeds catch a repeated branch and omitted increments. They miss a presumed one-sync commit, which a directed test covers.

With real processes, clocks wrong by up to a day and 60 killed leaders under 126,661 attempted bookings, all 720 copies equalled their stores, and no route's count jumped or repeated. The positions of 617 listed a branch in doubt.

```sh
XALOG_FAILOVER_COUNT=60 cargo test --workspace --test snapshots consumers_of -- --nocapture
```

## What the simulation found

- A deposed leader answered `HISTORY_DIVERGED` for its successor's position, in seed 24. The check of its leadership was `GetStoreInfo`, the one request that waits for no quorum. It is now `Recover`.
- A member exited in seed 362. Two expired files had the same removal time, because the history had been empty in between, and so got one name while they waited to be recycled. The seed passes with the fix. A directed test passed without it too, and was removed.
- Open: in seed 177 a leader refused a branch for the full volume of a follower that it had just removed.
- The first test of the free-space rule passed without that rule, because the full volume's expiry deleted the history too. It now checks the size after each round.

## First figures

An earlier form of `benchmarks/change-feed/run`, for 8 s, without LTO. Three members, the load and the consumer shared six cores and a busy disk, so these short runs only rank. A branch writes three rows of 400 bytes.

| Measure | Target | Result |
|---|---|---|
| Lag from the acknowledgement at 22,500 branches/s, on the leader | p99 10 ms | p50 1.6 ms, p99 4.8 ms, in one run |
| The same on a follower | | p50 30 ms, p99 55 ms |
| Catch-up of 485 MB, mostly the initial load's large commits, from the page cache | 200 MB/s | 576 MB/s |
| Peak branches/s without and with `xalog changes --json` on the same cores | Under 10% less | 63,300 and 46,800; 40,900 and 38,600; 63,400 and 44,400 |
| The same in runs of 4 s, with the consumer on other cores | Under 10% less | 62,200 and 65,000; 40,700 and 44,200; 33,700 and 39,600; 27,000 and 39,600 |

The disk's other users changed the peak rate by more than a factor of two, so the cost needs an idle machine. On shared cores the consumer itself is the likely cost; it has since lost an allocation for each binary value.

## What the history writes

A follower had written 94 MB/s with the history and 61 MB/s before it, so the guess was that it prevents recycling. Two groups ran `workloads/single-node.toml` side by side on a busy disk, in five rounds of 20 s at an offered 25,000 branches/s, once, without LTO. The table has `write_bytes` of `/proc/PID/io` in kB a branch, for the leader and a follower.

| Rounds | `--history-size=0` | Default | Increase |
|---|---|---|---|
| 2, while the history fills | 4.26, 4.32 | 5.01, 5.00 | 18%, 16% |
| 3 to 5, with a full history | 4.01, 4.14 | 4.35, 4.37 | 8%, 6% |

No file is recycled until the history is full, so short runs overstate its cost. The cause of the remainder was not isolated. A candidate is that an expired sealed segment is deleted instead of recycled. The cost in peak rate was not measured.

## On an idle machine

A 32-core AMD EPYC VM, builds without LTO, and one disk for all members. Its sync latency was not recorded. [`benchmarks/change-feed/run`](../benchmarks/change-feed/run) has the commands.

**Cost, target 10%: missed at 16.5%.** Alternating runs of 60 s. The leader served `xalog changes --json` and an archive on tmpfs. The first run with consumers waited 8 s for the host's CPUs, and all others under 1.4 s.

| | No history or consumer | History, feed and archive |
|---|---|---|
| Peak branches/s | 83,791; 82,447; 84,109 | 64,536; 74,568; 69,962 |
| Leader's CPU, µs a branch | 61, 59, 56 | 78, 67, 69 |
| Leader's writes, kB a branch | 3.76, 3.64, 3.66 | 3.97, 3.80, 3.82 |
| A follower's writes, kB a branch | 4.00, 4.00, 3.98 | 4.06, 4.00, 3.97 |

A full history is recycled, and adds 0 to 6% of writes, so the guess that it is the main cost was wrong. The leader spends about 10 µs more for each branch, where the catch-up below bounds a feed's share at about 4.5 µs. With idle cores the roofline is no loss at all. A candidate is that request threads encode and send both streams. The three parts were not measured apart, and no fix was tried; `FEED_MEMBER=1` would show what a follower's serving gains.

**Lag, target p99 10 ms.** Two runs of 6 s at 22,500 branches/s; the driver's own timeout cut off a third, and those of the learner.

| Member | p50, ms | p99, ms |
|---|---|---|
| Leader | 1.7, 1.8 | 4.8, 4.6 |
| Follower | 3.3, 3.2 | 10.4, 10.1 |

A follower needs the leader's lag, one round trip, and its own sync, whose mutex the reader also waits for. On six cores of a busy machine, one run had a p99 of 7.0 ms on a follower and 13.8 ms on a learner, after 54.9 ms on both.

The second attempt counts the 1 ms between pages from the last page's start instead of its end. It came after the idle machine's runs, so its effect on the cost is not measured. Two alternating runs of 4 s on the busy machine only rank it; the learner's tail is probably the shared disk's.

| p50 and p99, ms | Before | After |
|---|---|---|
| Follower | 2.6 and 8.6; 2.6 and 7.2 | 2.1 and 5.5; 2.2 and 6.5 |
| Learner | 3.4 and 10.0; 2.8 and 104 | 2.3 and 11.6; 2.2 and 55 |

**Catch-up, target 200 MB/s,** in bytes of the feed's messages, 1.4 kB a commit, from the page cache. Process start-up is included. The member's anonymous memory grew by at most 11 MB.

| Consumer | Idle, one run of 867 MB | Six cores of another machine, three runs | The same beside builds | Peak memory, MiB |
|---|---|---|---|---|
| Rust | 303 | 391, 403, 458 | 283, 299, 318 | 11 |
| `changes --json` | 286 | 447, 339, 377 | 266, 275, 308 | 49 |
| `changes` | 268 | 133, 133, 148, on one thread | 251, 244, 261 | 71 |
| Java, with a heap of 128 MiB | 146 | 235, 215, 279 | 141, 167, 164 | 236 |
| Python | 156 | 264, 195, 245 | 151, 149, 171 | 85 |

The roofline is the member's one reading thread, which Rust reaches. Python needs 7 ms of CPU for each MB, so one interpreter ends near 140 to 200 MB/s; fewer calls for each change gained nothing beyond the noise. Java's 6 s include compiling the program and warming up, and it was not tuned.

`changes` without `--json` began at 28 MB/s, escaping binary values through `fmt`. A table of bytes gave 133. A second table for two-byte characters gained 15% in a microbenchmark and was dropped. Formatting three pages in parallel met the target.

## A check under kills

A model ran eight Python writers against three members with TLS for 10 s, and killed each member once. The Python feed and `xalog changes` both had exactly the 4,951 acknowledged commits, in the same order, and none of 1,239 rolled-back writes. The run had no prepared branches.

## Tuning

**Profile.** In a catch-up, the member read a page and then encoded it on a request thread, in turn, so it bounded every client. `memcmp` had 10% of its samples. The only comparison on that path was that of each key with the empty prefix; the likely cause is the microcode assist that glibc's masked load takes on an empty slice's dangling pointer. It left the profile's top entries with a check for the empty prefix.

**Attempt 1, kept: encode where the log is read.** The reader caches each vote's changes in their encoded form and appends commits to one buffer. The request thread sends that buffer, or the archive's pages, without a copy. With the check above, the member's CPU time for 566 MB of feed fell from 2.66 s to 1.48 and 1.55 s, on six cores of a busy machine. The two were not timed apart.

**Attempt 2, removed: followers serve.** The archiver read a backlog of over 10,000 records from a follower (commit 48b6b081), and the feed used another.

These figures are from an idle 32-core AMD EPYC VM, whose sync latency was not recorded, with builds without LTO. One load ran at the peak rate while consumers were started and stopped, with 3 s for each cell, so they only rank. Every cell has the default history. Each has thousands of branches/s, and the leader's µs of CPU for a branch.

| Three members on one disk | None | Feed | None | Both | Both on followers | None |
|---|---|---|---|---|---|---|
| Before | 95, 64 | 91, 73 | 98, 62 | 57, 65 | | 59, 54 |
| | 105, 52 | 102, 60 | 103, 56 | 38, 68 | | 49, 50 |
| | 113, 48 | 110, 56 | 88, 57 | 93, 67 | | 101, 54 |
| After | 105, 54 | 101, 63 | 105, 54 | 52, 64 | 58, 59 | 63, 53 |
| | 114, 49 | 117, 54 | 120, 48 | 57, 59 | 60, 49 | 62, 49 |
| | 107, 52 | 96, 62 | 107, 53 | 86, 62 | 47, 51 | 54, 51 |

In five of six runs the rate halved after about 15 s, and stayed there without consumers, with request threads half idle. That looks like a limit of the shared disk, which took about 1 GB/s, and it may be a part of the earlier 16.5%. So the followers' stores were moved to tmpfs, to stand for other machines:

| Only the leader on the disk, after | None | Both | None | Loss against the mean, and against the later one |
|---|---|---|---|---|
| | 125, 58 | 126, 64 | 146, 50 | 6.6%, 13% |
| | 131, 53 | 128, 63 | 142, 51 | 6.4%, 10% |
| | 130, 55 | 126, 64 | 142, 51 | 7.1%, 11% |

The leader pays about 10 µs a branch for both, of which 6 are on reading threads. Attempt 1 changed neither that nor the peak rate beyond the noise, and stays for the catch-up. Attempt 2 took the reading threads from 7 or 8 µs to 1, but the disk hid any gain in the rate, and a stalled follower would delay a round. A feed can still name a follower. With the leader's store on tmpfs too, a node spends 90 µs more on blocking threads, probably because tmpfs has no non-blocking reads, so that is no control.

**Clients.** Python's `changes` now slices the repeated field, and reads the damage flag only for an empty value. Alternating runs on the busy machine, with the new member, in MB/s:

| Python | Runs | Verdict |
|---|---|---|
| Before | 200, 186, 183 | |
| With the slice | 211, 212, 206 | Kept |
| And one receiving thread instead of a timer for each response | 232, 224, 210 | Within the noise; a prototype, not committed |
| And gRPC's experimental single-threaded stream | 224, 168, 204 | No gain; not committed |

Java's client is unchanged. Its benchmark had compiled itself in the timed run, and took 1.4 s for one commit, so it is now compiled first; both figures follow. SerialGC changed nothing.

| Target | Result on the idle machine | Roofline | Attempts | What bounds it |
|---|---|---|---|---|
| Feed and archive cost under 10% | 6.4 to 7.1% in windows of 3 s with the disk for the leader alone, and the history on both sides. Not shown for 60 s, or on one shared disk | No loss, with idle cores | 1 and 2 | The leader's 10 µs, and in this rig the disk |
| Lag, p99 10 ms, on a follower | Met: 6.3, 5.9, 7.0 ms, in runs of 6 s | The leader's lag and a round trip | `WaitForConfirmation`, and the pacing above | The follower's sync, by argument |
| The same on a learner | Met: 6.0, 5.9, 6.6 ms | The same | The same | The same |
| Catch-up at 200 MB/s, of about 1 GB, in Rust | Met: 369, 362, 344 | The member's one reading thread | 1 | Checksums and copies on that thread |
| In Java | Met: 246, 264, 226. With the compilation, as before: 200, 217, 197 | Rust's rate | 1 | Start-up and warm-up of the JVM |
| In Python | Met: 210, 228; the driver's timeout cut off a third run | One interpreter, at 5 ms of CPU for each MB | 1, and the slice | The interpreter |
