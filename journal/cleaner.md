# The cleaner: victims, tombstones and decisions

[docs/cleaner.md](../docs/cleaner.md) has the rules and why each is safe. This has the alternatives. [cold-cleaning.md](cold-cleaning.md) replaced the rewrite of cold segments by live lists.

## When may a tombstone go?

The index must be rebuildable from the log alone, so a tombstone has to outlive every older value of its key. These were compared by
reasoning; only the last was built.

| Rule | Why not |
|---|---|
| Drop it after the next checkpoint, as Berkeley DB JE does | A rebuild revives the row. |
| Keep it while the segment of the deleted value exists, as RAMCloud does | With v1 in A, v2 in B and a tombstone that names B, cleaning B revives v1. RAMCloud avoids that with a tombstone for every overwrite, which would add a record for each update. |
| Clean strictly oldest first | Safe, but it copies all cold data on every lap. |
| Count the dead versions of each key | Exact, but the count must survive crashes and duplicates, and costs an index write for each dead value. |
| **A horizon for each segment** | Chosen. One number per segment, and nothing on the request path. |

Its cost is that a cold segment that is entirely live holds the horizon back. So once tombstones reach 5% of live data, the oldest
segments are rewritten. A tombstone is about a tenth of a 400-byte row, so by estimate that adds at most two to the write amplification of
insert-then-delete traffic.

Two first ideas were wrong:

- *Date a delete inside a prepare record with the prepare's sequence number.* It orders correctly, but the old value dies at the commit. A
  pass between the two copies that value into a segment whose horizon is above the tombstone. Hence the tombstone is dated at the pass.
- *Treat all victims of a pass as gone.* A pass may stop early when its output is full. Only those copied so far count.

## When may a decision go?

The horizon alone would do, but at 194 million decisions a day it would keep gigabytes of released ones. A decision needs to outlive only
the copies of one prepare record, so each segment also records the bounds of its prepare records. Nearly every decision then goes with
the segment that it is in.

To know when a sealed segment's outcomes are released, the options were a range of XIDs (useless with several coordinators), a periodic
sweep (it would copy a JTA manager's outcomes for ever) and a sample. One sampled outcome per segment is unbiased: with a share f that is
never released, a segment is misjudged as retained with probability f.

## Utilization without reading the index

A replay must not look up old locations, or a cold restart would do 100,000 random reads. So each write logs the segment and length that it
replaces. If the cleaner moves that value before the commit, the hint names a victim. The first idea was not to count locked keys as live in
the output; a stalled branch over large values would then make its segment look dead, and be cleaned for ever. The victim now forwards to
its output instead.

## Which victims?

Score = dead share × age^e / (2 − dead share). Commit `47b92f8` makes e a variable, and `ef3b25d` removes it. One run each, side by
side: `xalog bench-storage space --live-size 250MB --written-size 2500MB --segment-size 4MiB`. Write amplification, index included:

| e | Uniform | Zipf 0.9 | Largest log, MiB |
|---|---|---|---|
| 0, greedy | **3.07** | **4.26** | 429 |
| 0.5 | 3.21 | 4.33 | 430 |
| 1, cost-benefit | 3.33 | 4.80 | 443 |
| 6, nearly oldest first | 4.16 | 7.13 | 490 |

The guess was that cost-benefit would win under skew, as it did for LFS. It did not. Survivors of hot and cold victims share one output here,
so there are no stable cold segments for age to find; that explanation is untested. The Zipf runs were limited by their hottest key, so much of their figure is
the padding of small batches, equally for all four.

## The switch

`EngineOptions::is_cleaner_enabled` turns the background cleaner off, to measure it. At 100,000 branches/s that saved 4 µs a branch and did
not improve p99; see [hot-path.md](hot-path.md).
