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
