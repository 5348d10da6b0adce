# Scans in the order of the log

## Problem

Once scans bypassed a full page cache, an export of rows that are scattered over a cold log wrote 39 to 51 MB/s, with one disk read for each row. At about 50,000 rows/s, the 4.6 billion rows of 2 TB would take 25 hours, and a snapshot lives for 24. The earlier 98 to 331 MB/s came from a test store small enough for the page cache to see each page again; at 2 TB no cache would.

## Options

| Option | Verdict |
|---|---|
| Sort a large window of key-ordered rows by location | Not built. A window of a million rows has one in each 3 MB of a 3 TB log, so nothing coalesces. It would only pass the benchmark |
| A cache of pages for scans | Not built, for the same reason |
| Read the log, and look each key up | Not built: a random read of a cold index for each row, dead or live |
| Sweep the index once, and sort keys and locations on disk | Not built. The node would need reserved space as large as its index. A client could sort them, but must not be able to read locations of its choice |
| **Sweep the index for 4-byte marks, and take the keys from the records** | Chosen. It is the [cleaner's inversion](cold-cleaning.md#four-candidates) |

A cursor names a fixed set of rows, and marks are only a cache, so lost responses and resumed exports need no protocol. A sweep of 2 TB takes minutes, so each request does one step of it. Keys that a branch in doubt writes have their own cursor, which keeps one implementation of the snapshot's rule.

The first sweep used the index's scan, through the block cache and with a copy of each key. The second uses the merge of compactions. The first version also missed that the page cache only counts as full where a file has traces of evictions, so a file that was never cached would have flushed it. Reads of 64 KiB or more are now always direct.

## Measurements

An idle 32-core AMD EPYC VM with a sync of 0.3 ms, builds without LTO, 4 million scattered rows of about 424 bytes, 384 MiB and a 64 MiB cache. The client runs on the same machine, and writes hexadecimal JSON to tmpfs. Three alternating runs of 8 s, which rank options and no more:

```sh
sudo benchmarks/cold/run DIRECTORY scan bookings-beside-scan --memory-mib 384 --cache-mib 64 \
    --seconds 8 --warm-up-seconds 3 --workload FILE    # cold-steady-state.toml with 4,000,000 keys
```

| | Key order, e8805506 | Log order |
|---|---|---|
| JSON written, MB/s | 80, 93, 89 | 366, 818, 753 |
| The node's reads, MB/s | 236, 206, 216 | 225, 514, 508 |
| JSON beside 2,250 bookings/s, MB/s | Earlier 51, 39 | 415, 631, 639 |
| Median of each second's p99, ms: alone and beside the export | Earlier 3.3 and 4.0; 3.9 and 5.2 | 3.6 and 6.4; 4.5 and 8.1; 6.9 and 7.7 |

The first run in log order waited for a branch in doubt that an aborted load had left.

**Half of the disk's limit** is met against its random reads, 533 MB/s on another such VM, and missed against its sequential ones, which were 1,900 MB/s with four readers of 128 KiB and 2,500 with 16 of 1 MiB. While it reads, the export writes about 1,200 MB/s, and in a profile its one writing thread was the busiest. During a sweep it writes nothing. With half the memory for marks, and their sort on the sweep's thread, single runs wrote 431 and 665 MB/s. Sweeping beside the reads would need half of the marks' memory, and so twice the sweeps; it was not built.

**Bookings' p99 within 1.5 times** is missed at 1.8. That slower version had 1.45 in one run, at 300 MB/s. Reads of 64 KiB and two pages at once were tried on a busy machine, whose noise exceeded any difference.

By extrapolation, 2 TB take about 4 hours with a 16 GiB cache: 3 TB of log at 600 MB/s, and 10 sweeps of 4.6 billion entries at 200 ns each, which leaves room for a cold index.

## A parallel sweep

Nothing is read during a sweep, and at 2 TB the sweeps would take longer than the reads. A sweep now divides its range at the fences of the largest run, and each step lists the values of four parts on four threads. One thread then adds the marks, so their memory and their rules are unchanged.

These are whole exports of the store above, on an idle machine without LTO, alternating through temporary switches. The same VM read the log's files at 1,851, 1,936 and 2,033 MB/s with four direct readers of 128 KiB, and `dd` wrote to tmpfs at 2,300 to 2,400.

| Variant | Seconds | The node's reads, MB/s | JSON, MB/s |
|---|---|---|---|
| One part | 3.94, 4.79, 4.36 | 545, 591, 660 | 862, 709, 780 |
| **Four parts** | 3.22, 4.19, 4.05 | 668, 676, 712 | 1,056, 811, 840 |
| And the export discards its JSON | 3.03, 3.71, 3.77 | 710, 764, 747 | |
| And eight pages at once, of 1 MiB in reads of 512 KiB | 2.52, 2.98, 2.69 | 799, 903, 990 | |

The guess that the export's one writing thread was the limit was wrong: it costs 6 to 11%. The last row would put 4 MiB in the disk's queue, ahead of each sync, so it was not kept.

## Bookings beside an export

The idle machine's runs of these variants exceeded their timeout and printed nothing. What follows is from six reserved cores of a busy machine, whose disk others used, so it only ranks. Whole exports alternated under one load of 2,250 bookings/s. The figures are medians of the seconds' p50 and p99.

| Variant | First run: p50; p99, ms; MB/s. 3 or 4 exports each, without output | Second run, 8 exports each |
|---|---|---|
| No export | 2.3; 8.4 | 2.0; 7.2 |
| A sweep in one part | 3.2; 9.4; 448 | |
| **Four parts** | 3.5; 8.9; 523 | 3.6; 11.5; 463 |
| The export's connections on request threads of their own (`fa80ee63`, removed by `c97f05bf`) | 2.6; 7.0; 586 | 3.1; 10.3; 456 |
| Two pages at once | 2.5; 8.2; 279 | |
| `IOPRIO_CLASS_IDLE` for the pages' reads, under `mq-deadline` | 3.2; 11.2; 392 | |

Separate threads lowered the p50 in 8 of 11 pairs, but their p99 is within the noise. Two pages halve the export's rate, and a store of 2 TB always has bookings.

In three of four runs, bookings took 100 to 800 ms for several seconds of the first exports. Smaller loads without an export had such periods too, while others saturated the disk, and a run that sampled the node's blocked threads and memory had none. The cause was not established.

The benchmark had two faults. It deleted each output between two exports, which lowered the earlier rates and spared the bookings; that is fixed. And an export that is killed keeps its marks for 30 s, so a third one in that time reads in key order, which spoiled one comparison.

| Target | Result | Roofline | Attempts | What bounds it |
|---|---|---|---|---|
| Half of the disk's read limit | **Missed**: 35 to 36% of the sequential limit. Met against the random one | 1,850 to 2,030 MB/s | Log order; the parallel sweep; deeper and larger reads, which reached 43 to 49% without output | The disk is idle during sweeps, and each of four pages reads and then decodes |
| Bookings' p99 within 1.5 times | **Missed**: 1.8 on the idle machine above; 1.1 and 1.6 on the busy one | 1 | [16 reads in flight](snapshots.md#on-an-idle-machine); separate threads; two pages; an idle I/O class | Only a slower scan clearly helps, so probably the disk's queue |
