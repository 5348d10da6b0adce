# Resident memory and huge pages

The bound is the cache size plus 256 MiB, so 512 MiB by default. A node with 40 million rows reached 607 MiB. Without transparent huge pages it
took 490, at 4 to 14% more CPU. The figures below are from 8-core AMD EPYC VMs.

A counting allocator showed **285 MiB live in 605 MiB resident**. The guess had been the 64 blocking threads; without them little changed.

- Each thread keeps a mimalloc page of up to 512 KiB for each size class, and touches little of it. A huge page makes all of it resident.
- The block cache shrinks from 122 to 34 MiB as the row cache grows. mimalloc returns only whole huge pages, so the holes stay.

`larger-than-memory.toml`, in runs of 27 to 35 s:

| Option | Peak, MiB | On huge pages at the end, MiB |
|---|---|---|
| The whole heap on huge pages | 617 | 566 |
| The same, returning memory after 40 ms instead of 4 s | 598 | 542 |
| The same, returning single 64 KiB slices | 557 | 118: each return splits a huge page |
| No huge pages | 438 | 0 |
| A pinned pool of 320 MiB for blocks of 32 KiB and more | 472, 483 | 256, 268 |
| **A pool of 224 MiB for blocks of exactly 32 KiB or at least 96 KiB; other memory returns after 0.8 s** | 446 to 459 | 222 |

The pool holds the row cache, the value cache and the memtables, which are dense and read at random. What does not fit overflows to small pages.
The scenario `memory` peaked at 475 MiB with the last row. That row also has the row cache growing by exact halves of its maximum, which leaves fewer holes; its parts were not measured apart.

Collapsing dense ranges from a background thread (`MADV_COLLAPSE`) was not built. Returned memory would split those pages again every few
seconds, and each collapse blocks the process's page faults.

## CPU

`single-node.toml` at saturation. The hosts were noisy, so two nodes ran at once, each on half of one VM, and swapped halves. Over six pairs a branch
took 39.5 µs with the pool (31.8 to 44.0) and 38.9 µs with the whole heap on huge pages (33.1 to 40.9). That difference is within the noise. So was
that of three pairs against no huge pages at all, 42.6 and 42.5 µs; in seven sequential pairs, no huge pages took from 16% less to 19% more, and more in six.

## Cleaning at saturation

`bench-storage space` adds the cleaner's buffers and full memtables, and is the worst case found with ordinary branches. Each figure is one run:

| Option | Peak, MiB |
|---|---|
| The whole heap on huge pages | 551 |
| A pool of 320 MiB | 544, 545 |
| **A pool of 224 MiB** | 498, 516; in longer runs 518, 532 |
| A pool of 192 MiB | 512 |
| 224 MiB, returning memory after 0.2 s | 518 |
| 224 MiB, with the 12 medium size classes merged into 3 (`868679a`; `2a226f8` removes it) | 508 |
| The same, with threads retaining no full pages | 522 |

About 305 MiB is live there, and the pool is full. The remaining 130 MiB or so is in partly used small pages, which none of these settings reached.

## Mistakes

- `mi_heap_realloc` refuses a block of another heap, and returns null. The first version took that for a full pool, and nodes died under load. A block that crosses the threshold is now copied.
- An arena reserved at the top of `main` is not the first one, because the runtime has already allocated.

## The checkpoint interval

With checkpoints at twice the interval under high rates, `deletes` peaked at 686 MiB, and at 615 when it wrote 1 GB. Without that, one run each on a busy machine gave
598 MiB for 1 GB, and 516 for `space`. So the memtables are not what exceeds the target there.

## What the 130 MiB were

A sampling heap profile, with a walk over mimalloc's pages at the peak, showed four causes. `deletes` had 258 MiB live in 582 resident, and `space` 297 in 521.

| Cause | MiB | Remedy |
|---|---|---|
| Pages of 512 KiB, one for each thread and each of 12 medium size classes (10 to 80 KiB), for short-lived buffers | 92 for 14 of data in `deletes`; 23 in `space` | Those blocks come from glibc's heap, which all threads and sizes share |
| With long keys an index block has 2,116 bytes, and takes 2,560. The cache counted 2,116 | About 30 in `deletes` | It counts the size class |
| The block cache fills first, and shrinks as the row cache grows. CLOCK's victims are scattered, so no page becomes free | 128 resident for 80 of blocks, in `space` | A large reservation evicts whole 1 MiB stripes of addresses |
| A cleaning pass kept the keys of its tombstones until the swap, which has no use for them | 46 in `deletes` at 4 GB | It keeps only records with values |

So "partly used small pages" was half wrong, and the earlier merging of medium classes had been tried on `space`, where they matter least.

Peaks in MiB, one run each on one VM with syncs of 0.3 ms. `space` is uniform and writes 3 or 4 GB; `deletes` writes 1 GB. Every row after the first counts size classes.

| Option | `space` | `deletes` |
|---|---|---|
| As it was | 504 | 514 |
| Blocking threads give up their pages after each job | 502 | 530 |
| 8 blocking threads instead of 64 | 495 | 488 |
| Every medium block from glibc, one arena | 485 | 445 |
| The same with two arenas, trimmed every second | | 476 |
| Blocks above 2.5 KiB from glibc, 16 blocking threads, a pool of 192 MiB | 482 | 482 |
| Every medium block from glibc, a pool of 192 MiB | 491 | |
| **A thread's first 1,000 medium blocks of a size in each second from glibc, and stripes** | 469 | 474 |
| The same with a pool of 192 MiB | 469 | |

The first guess was again the blocking threads, and was again wrong. One configuration varies by 30 MiB or more: the first row's code gave 598 in `deletes` on a busier
machine. Counting size classes was not measured alone.

**Sending every medium block to glibc slowed requests.** With values of 10 to 60 KB a branch took 388, 366 and 386 µs instead of 358, 392 and 343, and `_int_malloc` had 7% of
the request threads' time even with an arena for each. Hence the limit: a size that a thread uses often has dense mimalloc pages anyway.
With the limit, on a shared 32-core VM, a branch took 339, 260 and 317 µs against 334, 282 and 295 without the shared heap, and a scan 214, 164 and 169 against 206, 160 and 195.

What remains is mostly the pool. It is pinned, so it keeps its highest use: 128 to 150 MiB in `deletes`, which has no row cache, for about 60 in steady use.
`deletes` at 4 GB reached 605 MiB before the last remedy, on tmpfs, where every read takes a blocking thread; it was not run again. At 2 GB on a disk it now takes 495.
A separate pool for the row cache would bound the rest more tightly. It was not built.

The walk over the pages crashed nodes, because `mi_heap_visit_blocks` collects the free lists of pages that other threads own.

## A large cache keeps the whole heap on huge pages

Confining huge pages to a pool saves about 300 MiB, which matters at the default cache size and not at several GiB. From 2 GiB on, the node leaves the whole heap on them, returns no memory, and takes 512 MiB of its cache to
pay for that. [hot-path.md](hot-path.md) has the gain. One run with a cache of 2 GiB and 20 million rows peaked at 1,510 MiB, but did not fill the cache, so the bound itself is untested.
