# Verify, import and export

## Checking the index against the log

The obvious check reads the value of every index entry. That is one random read of the log for each row, on top of the
sequential read that the checksums need.

`verify` goes the other way. It looks up each value that the sequential read meets, and counts the matches for each
segment. One scan of the index counts the entries for each segment. Equal counts prove that every entry points at a value
of its key, and values are read at random only where they differ. The lookup also says whether a damaged value is live.
The lookups are still random reads once the index exceeds memory; that case is not measured.

A second rebuild, compared with the index, would also find missing keys. It needs scratch space as large as the index, and
the tool must work on a full or read-only volume, so it was not built.

Recovery deletes unlisted tables and syncs as it opens a store. Instead of a second, read-only recovery, the real one runs
behind a file system that refuses writes and ignores removals.

## Import: duplicate keys on several connections

Dealing out consecutive batches would let two lines of one key commit in either order. Each chunk is divided by key hash
instead, and each connection commits its parts in order. Progress is the lowest finished chunk. Two more ways to reorder
had to be closed: an unanswered commit is rolled back before its retry, and a resumed run opens a later session epoch,
which fences whatever the killed run left in flight.

## Import: its rate into a group

The goal is 400 MiB/s, and **it is missed.** Release builds imported 4 million JSON Lines rows of 424 bytes with random keys (1.7 GiB) into a new group of three without TLS. One otherwise idle AMD EPYC VM of 32 cores ran everything over loopback, and its one disk synced in 0.2 ms. Each cell is one run of 7 to 11 s, so it only ranks. The command reported every row; none was read back.

| Stores on | Connections | MiB/s: 4f113357; 44bf9cb9 | The command's CPU time, s | The leader's, s |
|---|---|---|---|---|
| tmpfs | 8 | 232; 232 | 9.8; 39 | 30; 30 |
| tmpfs | 16 | 258; 229 | 9.6; 40 | 31; 32 |
| The disk | 8 | 172; 188 | 9.9; 39 | 25; 25 |
| The disk | 16 | 149; 204 | 9.7; 41 | 28; 27 |

**Parsing on every core (8a278722) shows no gain on tmpfs, and the command takes four times the CPU time,** nearly half of it in the kernel. The gain on the disk is one run each, and the log writer has changed too. So b0b113a9 removes it. I had expected the two passes over the file to be the limit.

The leader takes 6 to 8 µs for a row, and a follower about 1.4. It averaged only 3 to 4.3 cores, and twice the connections did not raise that on tmpfs. So neither the cores nor the connections are the bound. The command checks every row before it writes any, so the servers idle for a part of each run. That part, and what serializes the writes, were not measured.

## Export: parallel ranges without knowing the keys

The protocol has no split points. Splitting a range whenever a connection is idle need not terminate, because new ranges
are split before they return a row. So a range is split only after it has returned a full page, by repeated halving, which
passes a long common prefix at seven bits a page. The price is that the output is unordered.

Single runs on a busy machine with the development profile, 600,000 rows of 424 bytes: 235,000 rows/s with one
connection, 690,000 with eight; import 500,000.

The first export, from tmpfs, ran at 13,500 rows/s. tmpfs refuses non-blocking reads, so every value counted as a cache
miss, and a scan made one hand-off to a blocking thread for each. It now makes one for 128 values, and a
smaller export from tmpfs ran at 145,000 rows/s.

## What walking through the runbook found

| Finding | Change |
|---|---|
| One damaged value, even an overwritten one, failed every backup, and the cleaner had no reason to choose its segment. | `xalog clean --segment` |
| A restored store refused xalog's coordinator for good, because the decision log remembered a lost position. | `xalog resolve --accept-data-loss` |
| `status` showed nothing while every write waited for a dead mirror. | A note |
| On an unmounted volume, the only advice was `xalog init`. | The message names the mount first. |

A Java client that kept running across an accepted loss was refused, and did not mark the store stale again, as designed.
