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
