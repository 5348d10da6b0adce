# Device reads for a cold branch

## Problem

A branch that reads and overwrites two rows and inserts one took 6.6 device reads in a store of 30 times its memory. Two values are the floor, and an index on the disk doubles that, so the goal was 4.2.

## Method

`xalog-harness bench-storage large-store --rows 10000000 --node-memory-limit 241MiB`: 4.3 GB of rows, 17.8 million index entries in 350 MiB, uniform keys, 2,250 branches/s for 50 or 60 s after a warm-up of 30 or 40 s. The counts are those of an XFS loop device. Builds had no LTO. The 32-core AMD EPYC VM had a load average of 100 to 300, so only counts are usable; restart times are the three of each run, with an evicted page cache. The cleaner copied rows only in the two runs with a †.

This store is easier than the one that took 6.6, which had 41 bytes of index for each row and more runs.

| Design | Device reads | KB read | Index blocks that missed the cache | Resident MiB | Restart, ms |
|---|---|---|---|---|---|
| Before, with a cache of 34 MiB | 5.11†, 5.11, 4.97 | 30 to 35 | 3.7 to 3.8 | 105 to 118 | 107 to 294 |
| Resident filters (`2ffdbad3`), default flags | 4.96† | 35 | 2.0 | 139 | 103 to 395 |
| The same within a cache of 34 MiB; it fell behind the rate | 4.76 | 29 | 2.4 | 107 | 100 to 179 |
| **And one read for each key (`295716ba`), default flags** | 3.55, 3.49, 3.52 | 21 to 24 | 2.0 to 2.1 | 136 to 140 | 58 to 355 |
| The same within a cache of 34 MiB | 3.57 | 22 | 2.4 | 106 | 139 to 257 |
| And locators, default flags; 1,737 branches/s | 4.56 | 99 | 3.2 | 212 | 72 to 181 |
| With 600 MiB and a cache of 400 MiB: no locators | 2.44 | 15 | 0.6 | 490 | 63 to 214 |
| The same with locators | 2.21 | 20 | 0.4 | 516 | 57 to 178 |
| The chosen design, with 4 million tombstones and 2.9 million retained outcomes | 3.30 | 19 | 2.0 | 112 | 113 to 367 |

## Resident filters

A lookup needs a filter of every run and a data block of one, but both shared one clock, and the blocks turned it. Roots, partitions and filters now have their own queue, from which data blocks evict nothing beyond an eighth of the block cache. They are still loaded on first use, so a restart reads nothing more. Those of a deleted table are evicted by a check of two entries at each insert. That check uses a token of the table, because the time at which an epoch frees a block would make the simulation's I/O vary.

A longer life in the one clock was not built: filters of deleted tables would linger, and each eviction would pass dozens of filters.

The guess was that filters were the whole excess. They removed 1.7 misses of the block cache, but only 0.15 to 0.35 device reads, which is near the noise: here the page cache had about 100 MiB, and held most of them. They stay because they leave exactly two index reads. At 2 TB the page cache holds a smaller part of the index; that gain is not measured.

## One read for each key

Two index blocks and two values should have made at most 4.1 reads, not 5. The lookahead started a read for every later operation, so the put that follows a get of one key missed the same block at the same time. Direct reads do not share a page as buffered ones do, and no counter showed the second, because its block was cached by the time it returned. Removing it saved 1.2 to 1.4 reads.

Without any help from the page cache the count would be 2.0 blocks, two values and about 0.15 for the scrub, merges and the cleaner, or 4.2. That is the estimate for 2 TB.

## Locators

`c1a388da` kept 14 bytes for each entry in memory: a fingerprint of 16 bits, the position, the length and the version. It derived them from one read of a partition's 32 blocks, on first use, so it needed no new format and no work at a restart. A match was confirmed by the value's checksum, which covers the key. `23e5414e` removed it.

- **They do not fit.** With 1.75 entries for a row they take 25 bytes, and a store of 30 times its memory has 14. Bit packing would leave about 20. Each miss then reads 64 KiB, and the node fell behind.
- **Where they nearly fit, blocks do almost as well:** 2.21 against 2.44 reads. An entry on the disk takes only 20 bytes. Keys that compress less would favour locators.
- **They are not exact.** A CRC is linear, so a crafted key could match another's checksum, find its fingerprint by trial, and read that value past the access rules.

The hope was 5 or 6 bytes for each row. That needs the key and the version beside each value, where a commit's version is not known when its value is written, and it needs obsolete entries to be dropped at once. Neither was built.
