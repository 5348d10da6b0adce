# The index: our own LSM tree instead of lsm-tree

## Problem

A node at 2 TB has about 4 billion keys, must open in tens of milliseconds with bounded memory, and has 33 µs of CPU per branch at 240,000 branches a second. A branch makes four lookups and four inserts.

The plan was the `lsm-tree` crate, 3.1.14. A spike with 1 billion sorted, ingested keys (single short runs, 32-core AMD EPYC VM) gave 21 B per key, an open of 106 to 148 ms with 28 MB resident, lookups of 4 to 5 µs cached and 250 µs cold, and inserts of 2.4 to 2.9 µs. Four of each are 26 to 32 µs: the whole budget. Its source showed four more obstacles. It has no file-system trait, so a simulated disk cannot cover it. It has no non-blocking read. It opens every table, serially. It publishes a version with five syncs under the lock that reads need.

RocksDB (no file-system hook from Rust, a long C++ build) and redb (a B-tree: about a page written per random update, and a slow open after a crash) were rejected from their source, not measured.

## Comparison

Both ran the same traffic, alternately, three times each. `3ac2e97` is the last commit with both sides, and `699ef62` removed lsm-tree.

```sh
cargo run --release -p xalog-index --example benchmark -- --implementation lsm-tree --branch-count 2000000
# "Random" below: --random-keys --key-count 5000000 --hot-key-count 250000 --branch-count 1000000
```

lsm-tree used leveled compaction, a compaction filter for outcomes, and partitioned, unpinned filters and indexes. **The machine was overloaded** (load average 49 to 96 on 32 cores, syncs of 0.6 to 1.2 ms), so both columns are slower than on an idle one, means and tails are meaningless, and only large ratios count. An attempt on an idle machine produced no lsm-tree figures: three configurations together exceeded the 170 s limit, and their buffered output was lost. Ours took 38 s there; `docs/index.md` has those figures.

| Median (range) | lsm-tree | Ours | lsm-tree, random | Ours, random |
|---|---|---|---|---|
| Thousand branches/s, of 300 offered | 38 (34–39) | 153 (152–194) | 37 (36–39) | 147 (130–215) |
| Hot lookup p50, µs | 16.5 (16.3–17.3) | 0.57 (0.56–0.58) | 12.7 (12.5–12.9) | 0.42 (0.41–0.42) |
| Absent row p50, µs | 4.1 (4.0–4.5) | 0.74 (0.72–0.77) | 13.0 (13.0–13.6) | 2.4 (2.0–2.5) |
| Absent XID p50, µs | 2.7 (2.6–2.9) | 0.46 (0.43–0.46) | 10.2 (10.1–10.7) | 0.63 (0.59–0.72) |
| Insert p50, µs | 1.25 (1.24–1.40) | 0.37 (0.36–0.38) | 1.38 (1.38–1.49) | 0.39 (0.39–0.41) |
| Flush and compaction CPU per insert, µs | 2.7 (2.6–2.8) | 0.73 (0.69–1.00) | 5.0 | 0.78 (0.69–0.80) |
| Bytes written per insert | 88 (87–93) | 55 (42–86) | 235 (235–236) | 67 (47–69) |
| Bytes on disk per row | 26.9 | 20.3 (20.0–20.6) | 30.8 | 25.2 (25.2–25.4) |
| Peak MiB, with a 256 MiB cache | 507 (496–512) | 467 (462–469) | 485 (481–487) | 388 (385–401) |
| Cold open, ms | 68 (50–117) | 1.1 (0.7–13) | 11 (6–20) | 0.8 (0.6–7) |
| Cold lookup, µs; reads | 601 (511–950); 2.8 | 523 (511–533); 2.0 | 288 (281–402); 2.1 | 283 (240–505); 1.8 |
| Replayed insert, µs | 4.6 (4.0–4.7) | 0.67 (0.29–0.84) | 3.8 (3.7–4.1) | 0.60 (0.56–0.73) |
| Scan of 20 rows, µs | 47 (44–57) | 78 (10–87) | 34 (32–49) | 85 (76–118) |
| Queue push, pop and scan, µs | 1,388 (1,366–1,695) | 16 (7–16) | 1,315 (1,210–1,586) | 17 (12–26) |

lsm-tree wins short scans, because its memtable is one ordered list and ours is 32 hash tables. Cold lookups are a tie, and it wrote less during the ascending load (25 B per key against 36). One run with its default pinning made its lookups about a quarter faster. We chose our own: the point operations decide the CPU budget.

Single runs at scale, on the same overloaded machine: 2,690 small tables, more than the 1,200 to 1,500 full ones of 4 billion keys, opened cold in 10 ms and added 6 MiB. That extrapolates to under 2 MiB per billion keys outside the cache, if tables are full. With 100 million keys a cold lookup took 2.2 reads. No run had a billion keys.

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
| Leveled compaction | lsm-tree's 235 B per random insert already adds half of a 450 B value at 5 million keys. |
| Merging whole runs in one step | Needs a second copy of the index, starves small merges, and restarts after each crash. |
| Compacting a queue's range when a scan is slow | Does not help with tombstones in the memtable, and must wait for a large merge of the same runs. |
| Moving every table that overlaps nothing | Ascending XIDs and queues would never be filtered. So a table with tombstones, or with obsolete samples, is rewritten. |

## Testing

The model test passed 1,500 seeds. To check the tests themselves, we removed nine guards one at a time: two in the row cache, two in the compare-and-swap, three in the deleted ranges, the directory sync, and the tombstone rule. A test failed each time.
