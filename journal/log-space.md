# Keeping the bound on log space

The bound is 1.5 times live data plus 512 MiB. With 100 MB live and 4 KiB values at saturation, that is 655 MiB, and the log reached 1,262.

The throttle compared *dead data in cleanable segments* with 46% plus 256 MiB. It did not count two spares, three recyclable files, retired
victims, or the segments that a restart would replay. At 300 MB/s each of those was 64 MiB. It was also evaluated only between passes.

`xalog bench-storage stalled --live-size 100MB --written-size 4GB`, six runs each, on 8-core VMs with syncs of 0.2 to 0.4 ms. The first two
rows alternated on one machine.

| Rule | Peak log, MiB | Write amplification | Seconds |
|---|---|---|---|
| Dead data, between passes | 735 to 1,262 | 1.6 to 3.3 | 11 to 16 |
| All files, every 10 ms, against 46% plus 416 MiB; segments sized by the write rate stop at 32 MiB | 585 to 672 | 1.6 to 1.9 | 6 to 9 |
| **The same with 368 MiB**, on three machines | 553 to 619 | 1.5 to 1.6 | 5 to 18 |

The two changes in the second row were not measured apart. 416 MiB left too little for outputs being written and files being unlinked.

The expectation was that a tighter throttle would cost throughput. It gained, probably because removals no longer come in bursts larger than
the three recyclable files, so fewer segments are zero-filled.

The throttle applies only while a pass or a checkpoint is about to remove a file, so it always ends. A checkpoint that would remove retired
victims starts at once in that state, not after its usual second.

With 2 GB live the limit is 39% plus eleven segments. The peak went from 3,374 and 3,390 MiB to between 3,341 and 3,365, against a bound of 3,373.
That margin was thin because up to four segments are unlisted at a time, and a segment was a 64th of the log. By arithmetic the bound could
be passed at about 2.4 GiB live. Segments are now a 128th of the log, and the slack is 352 MiB. The peak fell to between 3,242 and 3,269 MiB in four
uniform runs, and a unit test checks the arithmetic at every size up to 40 GB. A `--segment-size` far above the default can exceed the bound; the
alternative was to throttle such a store permanently.

The throttle's tests were checked by breaking it. They fail without the throttle, without its regard for retired segments, and with the old race in the
wait. They still pass if recyclable files are not counted, because a stalled cleaner uses those up first.

## Write amplification

It was 2.58 for uniform updates and 2.47 for Zipf 0.7, and the first new rule did not change it (2.57 before). With the wider margin it is 2.87 to 2.91 and 2.62 to 2.78.
The index and the cleaner's speed changed at the same time, so the cause is not isolated. It is 3.1 to 3.3 for
stores of 200 to 400 MB, which use little of the 512 MiB of slack. A store of many gigabytes gains little from the slack either, so expect
about 3 there; that was not measured.

Cleaning started at 39% of live data plus two segments, whatever the slack. The slack is sized for eleven segments of 32 MiB, and at the rates of `space` a small store's
segments have about a third of that. The cleaner now tolerates dead data in the unused part, up to 15% of live data and a sixteenth of the volume's free space.
Using all of it was rejected: every small store would keep 300 MiB of garbage.

| One run each, uniform, on one VM | Peak log, MiB | Bound, MiB | Write amplification |
|---|---|---|---|
| 400 MB live | 865 | 1,084 | 2.22 |
| 2 GB live, before (five runs of 4 GB) | About 3,160 | 3,373 | 2.67 to 2.74 |
| 2 GB live, after (8 GB) | 3,180 | 3,373 | 2.62 |

The old code was not run at 400 MB on that VM, so the fall from 3.1 to 3.3 may include other changes.

## When and what

| Condition | Action |
|---|---|
| Dead data exceeds 39% of live data plus two segments, or four times the free space. While segments are under 26 MiB and the volume has room, up to 15% more is tolerated | Clean the segments with the highest share of dead bytes |
| Tombstones that cannot be dropped exceed 3% of live data plus one segment | Write live lists for the segments with the lowest horizons |
| The log's files, spares included, exceed live data by 46% plus 352 MiB, or by 39% plus 11 segments if that is more | Slow new branches, by the share of the free space that the excess takes |
| `xalog clean` runs | Clean every segment with 10% or more of dead data, and any that `--segment` names |
| A mirror could not stage more output | Wait for its next snapshot |

Utilization only guides this choice, so it may be slightly off. Small outputs are absorbed by later passes. A pass reads at three times
the log's write rate, and speeds up, with a second pass beside it, as dead data grows. Output is synced 1 MiB at a time, so that a
log sync never queues behind more. While the log writes over 64 MiB/s, the cleaner, checkpoints and compaction also send their output to the device 128 KiB at a time, which pads the cleaner's by about 2%. Files are deleted and truncated 2 MiB at a time for the same reason: a volume that is mounted with `discard` holds
up syncs while it frees blocks.

A pass holds a record in memory twice while it copies it. Only one pass at a time reads a batch above 5 MiB, so the
largest branches take about 130 MiB. A pass keeps no keys: it reads them back from its output to update the index, and waits while the memtables are at their limit.
