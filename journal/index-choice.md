# The index: our own LSM tree instead of lsm-tree

## Problem

A node at 2 TB has about 4 billion keys, must open in tens of milliseconds with bounded memory, and has 33 µs of CPU per branch at 240,000 branches a second. A branch makes four lookups and four inserts.

The plan was the `lsm-tree` crate, 3.1.14. A spike with 1 billion sorted, ingested keys (single short runs, 32-core AMD EPYC VM) gave 21 B per key, an open of 106 to 148 ms with 28 MB resident, lookups of 4 to 5 µs cached and 250 µs cold, and inserts of 2.4 to 2.9 µs. Four of each are 26 to 32 µs: the whole budget. Its source showed four more obstacles. It has no file-system trait, so a simulated disk cannot cover it. It has no non-blocking read. It opens every table, serially. It publishes a version with five syncs under the lock that reads need.

RocksDB (no file-system hook from Rust, a long C++ build) and redb (a B-tree: about a page written per random update, and a slow open after a crash) were rejected from their source, not measured.

## Comparison

Both ran the same traffic, alternately, three times each. `3ac2e97` is the last commit with both sides, and `699ef62` removed lsm-tree.

```sh
cargo build --release -p xalog-index --example benchmark
target/release/examples/benchmark --implementation lsm-tree --branch-count 1000000
# "Random" below: also --random-keys --key-count 5000000 --hot-key-count 250000
```

lsm-tree used leveled compaction, a compaction filter for outcomes, and partitioned, unpinned filters and indexes. The machine was an otherwise idle 8-core AMD EPYC VM, where a concurrent overwrite and sync took 0.23 to 0.37 ms.

| Median (range) | lsm-tree | Ours | lsm-tree, random | Ours, random |
|---|---|---|---|---|
| Thousand branches/s, of 300 offered | 107 (101–107) | 299 (299–299) | 89 (85–89) | 300 (300–300) |
| Hot lookup p50, µs | 15.7 (15.2–16.2) | 0.70 (0.67–0.72) | 11.1 (10.9–11.5) | 0.37 (0.36–0.39) |
| Hot lookup mean, µs | 20.2 (19.0–21.0) | 3.4 (3.1–3.6) | 15.0 (14.8–16.5) | 0.76 (0.50–0.83) |
| Absent row p50, µs | 4.8 (4.7–5.0) | 0.48 (0.43–0.48) | 14.4 (13.7–15.4) | 1.8 (1.6–1.9) |
| Absent XID p50, µs | 2.7 (2.5–3.3) | 0.44 (0.41–0.45) | 12.1 (11.5–12.9) | 0.73 (0.60–0.79) |
| Insert p50, µs | 1.65 (1.64–1.66) | 0.39 (0.36–0.39) | 1.58 (1.57–1.60) | 0.40 (0.38–0.41) |
| Flush and compaction CPU per insert, µs | 1.91 (1.87–2.09) | 0.72 (0.65–0.73) | 4.1 (4.0–4.3) | 0.67 (0.64–0.69) |
| Bytes written per insert | 59 (59–64) | 51 (44–54) | 193 (192–194) | 69 (69–73) |
| p99.9 of the concurrent sync, ms | 10.6 (8.1–13.8) | 5.6 (5.5–6.9) | 35 (24–39) | 10.3 (7.1–12.1) |
| Bytes on disk per row | 26.7 (26.7–26.8) | 19.8 (19.8–20.1) | 30.8 (30.2–31.4) | 25.3 |
| Peak MiB, with a 256 MiB cache | 490 (483–494) | 468 (466–475) | 488 (472–494) | 436 (424–442) |
| Cold open, ms | 19.5 (16.8–20.6) | 0.60 (0.51–0.71) | 3.0 (2.5–3.6) | 0.51 (0.42–0.65) |
| Cold lookup, µs; reads | 182 (181–259); 2.7 | 170 (150–224); 2.0 | 119 (112–123); 2.1 | 126 (109–132); 1.8 |
| Replayed insert, µs | 2.3 (2.3–2.5) | 0.24 (0.20–0.25) | 2.1 (2.1–2.3) | 0.30 (0.25–0.38) |
| Scan of 20 rows, µs | 40 (39–53) | 64 (54–65) | 14 (14–16) | 32 (18–66) |
| Queue push, pop and scan, µs | 649 (630–1,053) | 14 (14–15) | 687 (670–720) | 12 (11–15) |

lsm-tree wins short scans, because its memtable is one ordered list and ours was 32 hash tables. Cold lookups are a tie, and it wrote less during the ascending load (24 B per key against 37). With the index alone on 8 cores, lsm-tree reaches less than half of the node's target of 240,000 branches a second, while ours keeps up with the offered rate. We chose our own: the point operations decide the CPU budget.

The choice was first made from the same runs on an overloaded machine (load average 49 to 96 on 32 cores): 38,000 against 153,000 branches/s, and a hot lookup of 16.5 against 0.57 µs. The idle machine nearly tripled lsm-tree's throughput and changed no conclusion. One overloaded run with its default pinning made its lookups about a quarter faster.

Single runs at scale, on the overloaded machine: 2,690 small tables, more than the 1,200 to 1,500 full ones of 4 billion keys, opened cold in 10 ms and added 6 MiB. That extrapolates to under 2 MiB per billion keys outside the cache, if tables are full. With 100 million keys a cold lookup took 2.2 reads. No run had a billion keys.

## Changes after the first version

"Idle" means three runs on an idle machine at `935d608`. The others are runs on the overloaded one.

| Change | Its own effect |
|---|---|
| Row cache (`--row-cache-percent`) | Idle: hot lookup p50 1.70 to 0.49 µs, and 1.11 to 0.38 µs from one thread. It costs other keys a cache miss: absent XID 0.27 to 0.37 µs, insert 0.31 to 0.35 µs. The sum of a branch's medians falls from 5.2 to 3.2 µs. |
| Sync a table every 2 MiB (`--sync-interval`) | Idle: p99.9 of a concurrent 4 KiB overwrite and sync, 12.9 ms (10.3–22.8) to 4.9 ms (4.6–5.8). These runs also differed in the row cache, which does no I/O. |
| Deleted ranges | Queue operation 726 to 15 µs, one run each. |
| Chunked memtable, overlapped cache misses in a block, inline key comparison | One pair of runs: replayed insert 0.65 to 0.27 µs, hot lookup without row cache 2.7 to 2.1 µs, compaction 0.63 to 0.49 µs per insert. Within this machine's noise, so unproven. |
| A scan sorts at most 64 new keys per shard | The first scan after 200,000 inserts takes 2.2 ms (idle). The version that sorted whole shards was not timed. |
| Presized hash tables, longer spinning on shard locks | No effect could be separated from the noise. |
| Data blocks of 1,950 instead of 2,048 bytes | Peak memory 466 (459–479) to 435 MiB (422–439). A block just over 2 KiB occupied a 2.5 KiB size class. |

## Wrong guesses and open problems

- We expected 1 µs per hot lookup from filters and a lock-free block cache alone. It was 2.5 µs under load: about a dozen dependent cache misses, and two more for each newer run. Hence the row cache.
- The row cache gains nothing while it fills. Over the first 2 million branches the mean hot lookup was 2.76 µs with it and 2.93 µs without (idle), and the other operations were slower, because a quarter of the lookups were first touches and each resize holds a shard's lock. The benchmark now discards its first half. Warm and overloaded, the mean was 4.2 µs (3.0–4.5) with it and 9.1 µs (5.5–9.4) without.
- Lookups have a p99.9 of 120 to 190 µs even on an idle machine. Timing the lock holds in one 10 s run found 170 ms in allocating memtable chunks, 260 ms in filling and growing the row cache, and 220 ms in inserts that allocated nothing. Disabling the allocator's purging removed most page faults but not the tail. Recycling chunks is untried.

## Designs rejected by argument, not built

| Option | Why not |
|---|---|
| A hash table with locks as the block cache | Every lookup would write the lock and reference count of each run's root. |
| Filters partitioned by hash | Saves a search, but costs a cold lookup one more read, because the block index becomes a separate block. |
| Leveled compaction | lsm-tree's 193 B per random insert already adds over 40% of a 450 B value at 5 million keys. |
| Merging whole runs in one step | Needs a second copy of the index, starves small merges, and restarts after each crash. |
| Compacting a queue's range when a scan is slow | Does not help with tombstones in the memtable, and must wait for a large merge of the same runs. |
| Moving every table that overlaps nothing | Ascending XIDs and queues would never be filtered. So a table with tombstones, or with obsolete samples, is rewritten. |

## Testing

The model test passed 1,500 seeds. To check the tests themselves, we removed nine guards one at a time: two in the row cache, two in the compare-and-swap, three in the deleted ranges, the directory sync, and the tombstone rule. A test failed each time.

## Structure

The first byte of a key is its key space: rows, heuristic decisions or outcomes. Each key space has its own runs, so a lookup or merge in one never reads another.

| Part | What it is |
|---|---|
| Memtable | Hash tables in 256 locked shards. Scans keep its keys in order, so one that nobody scans pays nothing for that. A checkpoint freezes it, sorts it and writes it as one run per key space. |
| Run | Tables with disjoint key ranges. A lookup visits runs from newest to oldest, and skips those whose ranges or filters exclude the key. |
| Row cache | The current positions of recently read keys of up to 37 bytes, 65 bytes each. It grows with use, to 40% of the cache size. |
| Value cache | Recently read values of up to 4.5 KiB, labelled with their positions, so it needs no invalidation. An update replaces its key's value. It grows to 20% of the cache size. The page cache holds the rest. |
| Block cache | Roots, partitions and data blocks, in what those two leave free, but in at most 40% of the cache size if the whole heap is on huge pages. A block counts at its allocator size class. A hit takes no lock. |
| Empty ranges | Up to 64 ranges of each key space in which no run has a key, until the next flush. A new key that follows its client's last one needs no search. |
| Deleted ranges | Up to 256 ranges in which scans found only tombstones. From the third scan on, the consumed part of a queue or stack is skipped, in either direction. |

Opening lists the directory once and reads no table. A cold lookup reads a root, a partition and a data block from the table that has the key, and the first two from each newer table whose range covers it. Roots take about 20 MiB of cache per billion keys (calculated), and usually stay there.

A read can be non-blocking: it then uses only the caches and the page cache, or fails with `WouldBlock`, and the engine repeats it after loading the missing range, or on a thread that may block.

## Compaction

| Trigger | Merge |
|---|---|
| Newer runs together have as many entries as an older one, and they are at least four with it | Those runs |
| The same for an oldest run of several tables, with any number of runs | The whole key space |
| A fifth of a key space's entries are tombstones | The whole key space |
| The cleaner needs space on a full volume | Every key space, whole |
| A table's samples show that a third of its entries are released or expired outcomes | That table's run, rewriting only such tables |

The number of runs, and of rewrites of an entry, grows with the logarithm of the key count. Overwritten entries take at most about as much space as live ones. A table that overlaps no other input and has nothing to drop is moved without a rewrite. A tombstone is dropped once no older run can hold its key.

A merge reads whole partitions past the block cache, and copies entries without decoding them. Sorts and merges are fastest for keys of up to 31 bytes.

A merge advances one output table (64 MiB) at a time and releases its inputs as it goes. It therefore needs about one table of extra space per input, plus the replaced tables that the last checkpoint or a backup still pins, and it resumes after a restart. The merge with the least remaining work goes first. If more than 24 runs of a key space wait, the engine slows new branches.
