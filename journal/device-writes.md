# Device writes for a branch

## Problem

A leader wrote 10 KB for 1.27 KB of rows, and more as the store grew. The goal was 7.5 KB at any size.

## What grows with the store

The manifest and the checkpoint list every segment.

| Change | Why not more |
|---|---|
| A leader with over 512 segments writes its position of every 500 ms to `log/synced`, and to the manifest once for each 512 segments (`b29a088c`) | A single voter keeps the manifest's interval. It has each batch in that file already, and the manifest is what outlasts damage to it. So its writes still grow, by about 250 bytes a branch at 2 TB |
| A checkpoint that only time makes due waits for 250 µs for each segment (the same commit) | One that the log's bytes make due bounds a restart, and stays |
| A segment's sample of an outcome omits the branch qualifier | Each checkpoint repeats the samples. By calculation this saves a third of one under Narayana; it was not measured |

A manifest of differences, and a checkpoint that lists only changed segments, were not built. Both change what followers, backups and archives receive, and scattered updates change most segments' counts between two checkpoints.

## Figures

`xalog-harness bench-storage large-store --group` at 2,250 branches/s, one run of each, without LTO, on a 32-core AMD EPYC VM with its volumes in memory. Bytes for a branch, on the leader. The sparse store has 41,600 segments with samples of Narayana's outcomes.

| | 2 TB sparse, before; busy cores | 2 TB sparse, after; reserved cores | 0.9 GB of rows, after; busy cores |
|---|---|---|---|
| Log, with padding | 4,624 | 6,337 | 2,766 |
| Zero fill | 22 | 29 | 955 |
| Periodic position | 249 | 8 | under 1 |
| Checkpoints and flushes; their count in the run | 2,130; 32 | 1,271; 18 | 174; 25 |
| Merges | 302 | 226 | 1,167 |
| Cleaner | 5,441 | 7,631 | 1,918 |
| The device, as a mean of the three members | | | 7,050 |
| Restart of all three, s | 0.95 to 1.46 | 0.85 to 0.90 | 0.61 to 0.70 |

The sparse store starts with a backlog, which its cleaner works off at three times the log's rate, so that figure says nothing of a steady state. The last column had a history of 128 MiB that was still filling, and a merge of the whole index.

## Wrong guess: zero fill

It was a third of the 10 KB, and recycling was suspected. But it is transient. While the cleaner runs and the history is full, almost every head segment is a recycled file, as the sparse runs show. A store that grows without cleaning fills every segment, and then has no cleaner's copies to write. The allocator is unchanged.

## Result

**The goal is met only while batches are shared.** Records take 1.5 KB, and padding to 4 KiB added 1.3 KB on busy cores and 4.8 KB on quiet ones with syncs of microseconds, where nearly every vote and decision is a batch. The cleaner and the index add 2.5 to 3.2 KB in stores of up to 13 GB; merges grow with the logarithm of the size. Checkpoints add about 20% of the log's bytes at 2 TB under a JTA manager, less the shorter samples, or about 6% without retained outcomes, and twice that at 4 TB. By that sum a leader at 2 TB writes 6 to 11 KB. Only fewer batches would lower the upper figure, and that delays them.
