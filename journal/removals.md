# Removing mechanisms, and what the allocator costs

A review proposed deleting several mechanisms whose gain had never been measured alone. Four parts of the allocator had already been [replaced together](memory-bounds.md) by jemalloc,
which seemed to cost 10% of the node's CPU time. The rule: a mechanism goes if its removal loses less than 3%, or less than the noise.

## Method

Two 8-core AMD EPYC VMs with Linux 7.3, whose idle 4 KiB syncs took 0.25 and 0.43 ms. Builds have no LTO, and the load generator shares the cores. Unless stated, the load is
`single-node.toml` for 10 to 15 s, so the figures rank options and no more. Every audit passed. An environment variable selected the variant in one binary, for the generator too;
only the `BTreeMap` had its own build. These switches were not committed.

**Runs in sequence failed.** At 40,000 bookings/s on pinned cores, one variant took 38.4 and 45.5 µs a branch, and another 46.0 and 54.5. That method had once shown "no gain" for the thread cache.
So each variant ran **at the same time** as its baseline, and the tables give its node CPU for a branch relative to that, in percent, for each repetition. A baseline against itself gave
−2.4, −0.1, −0.4, −3.1, −1.4, −1.7 and −0.4, so the noise is about 3%. At 20,000/s and more each, the concurrent runs nearly filled the machine, and their p99 was up to 260 ms.

## The allocator

The baseline is the parent of `d0452a4`, with all four parts, at 20,000 bookings/s.

| Variant | 256 MiB cache | Peak resident, MiB (baseline 335) | 4 GiB cache | Peak (baseline 538) |
|---|---|---|---|---|
| No thread cache | +15.1, +12.0, +10.5 | 345 | +8.3, +6.3, +8.9 | 550 |
| No prefault thread | +2.3, −1.7, +1.2 | 337 | −1.9, −3.0, −0.5 | 529 |
| No side heap | +2.2, −3.0, +0.4 | 351 | Not used | |
| No pool of huge pages | +2.7, +8.8, +1.9 | 291 | Not used | |
| Plain mimalloc | +16.6, +9.8, +16.4 | 312 | +1.2, +3.5, +3.2 | 531 |
| jemalloc on small pages | **+8.0, +7.0, +0.8** | 266 | +9.7, +8.9, +7.5 | 455 |
| jemalloc on huge pages | +2.8, +2.9, +8.1 | 271 | **+3.9, +0.3, +3.7** | 474 |
| Small pages, decay in 10 s instead of 1 | +2.3, +5.5, +6.8 | 286 | | |
| Small pages, 32 arenas instead of 4 | +8.5, +8.3, +10.6 | 278 | | |
| Huge pages, also for metadata, and no decay | | | −1.8, +1.6, +2.3 | 522 |

Bold is what a node uses. **The loss is real, but about 5% with the default cache and 3% with a large one,** for 65 MiB less memory. The review was wrong about the thread cache: mimalloc needed it.
With 4 GiB, removing it alone cost more than removing it with the prefault thread, which we cannot explain. Without the prefault thread the median p99 was 61 against 26 ms and 115 against 43;
at this load that is a hint only.

No configuration won the loss back. Against the current settings:

| Setting | Load | CPU | Peak resident, MiB |
|---|---|---|---|
| A larger thread cache (1,000 slots, collected every 1 MiB) | 25,000/s | −3.2, −2.7, +4.0, −1.7 | 259 against 255 |
| The same | 15,000/s | −3.9, +1.0, −2.2, +1.4, +0.1, +1.1 | 183 against 181 |
| Huge pages with the default cache | 25,000/s | −2.6, +1.7, +5.0, −3.5 | 266 against 264 |
| Both | 25,000/s | −0.7, −0.9, +3.0, −5.2 | 273 against 263 |
| Both | The cold store below, 4,000/s for 90 s | +3.4, −1.2, +3.0 | 227 against 197, and more disk reads |
| Metadata on huge pages, 4 GiB cache | 15,000/s | +1.6, −1.4, −1.2, −0.2, −1.5 | 310 against 304 |

The settings stay. Huge pages with a large cache gain about 6%, so that switch stays too.

## The other mechanisms

The cold store has 9 million rows of `cold-steady-state.toml`, loaded in order, with a cache of 128 MiB under a cap of 512 MiB.

| Removed | Load | Result without it |
|---|---|---|
| The lazily ordered map of prepared branches, for a `BTreeMap` (`7352b3e`) | 20,000/s | CPU −2.5, +0.5, −4.4, −2.7 |
| | 25,000/s from four coordinators | +3.2, +1.0, −1.6, −0.2 |
| Spinning before a lock (`bc15359`) | 20,000/s | +1.5, −0.1, −2.1, +0.3 |
| | 25,000/s from four coordinators | −4.0, −2.6, −4.0, −2.4 |
| | Saturated, four request threads on four cores, alternating runs | 118, 126, 141 and 151 thousand a second, against 116, 112, 139 and 137 |
| Sync polling at 150 µs, on an own disk (`285de6e`) | 5,000/s, alternating runs | p50 1.42, 1.29 and 1.14 ms, against 1.75, 1.32 and 1.33; CPU 134, 129 and 125 µs, against 136, 129 and 131 |
| The [`cachestat` probe](cold-reads.md) | Cold store, 4,000/s for 90 s | CPU +0.4, −2.4, +0.5 |
| | Cold store, 2,048 in flight, alternating runs | 19.6, 19.7 and 21.1 thousand a second, against 18.4, 18.5 and 16.6 |
| | 2.5 million rows under 384 MiB, 6,000 in flight, alternating runs | 16.7, 16.0 and 17.2 thousand, against 13.9, 13.0 and 14.1 |
| | `xalog get` of a cached key during that overload | p50 24, 26 and 32 ms, against 20, 25 and 23; p99 61, 59 and 55, against 55, 68 and 66 |
| [Eviction by heap address](memory.md) | Cold store, 4,000/s for 90 s | CPU +2.8, −1.6, +1.9; a median peak of 197 MiB in both |
| | 20 million small rows, default cache, overloaded for 60 s | Peaks of 378, 375 and 384 MiB, against 381, 386 and 380 |

The probe was meant to protect cached reads. It may have saved them a sixth at the median of an overload, and nothing at p99, for a sixth of the throughput.
Spinning was not measured with more than four request threads. Sync polling lowered p50 by a fifth for [forty nodes on one disk](shared-disk.md#polling-for-the-write), which is a test setup.
The lock table's buckets and the index's memtable, sort and caches were not measured again.
