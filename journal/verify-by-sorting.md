# Verifying the index by a sort

## Problem

`verify` [looked up each value of the log in the index](offline-tools.md), twice: once for its liveness, and once to find writes that the index lacks. On a store of 300 million rows, a model measured 2.2 block reads and 18 µs for each value. That extrapolates to 14 billion reads and 32 core-hours at 2 TB, and it was 14 times a rebuild's CPU time on 40 million rows.

## Options

| Option | Scratch space | Verdict |
|---|---|---|
| A larger cache† | None | The index of 2 TB has 95 to 190 GB |
| Sweep the index into live offsets, compare a digest for each segment, and sort only the dead writes† | About a third of the index, and 5 to 7 GB of memory | The same order of scratch space, and a second algorithm |
| One pass over the log for each key range that fits in memory† | None | Hundreds of passes at 2 TB |
| **Sort the writes as a rebuild does, and compare both indexes in key order** | About twice the index | Chosen. The sort is the rebuild's and the salvage's own code |

The earlier entry rejected the last option because the tool must work on a full or read-only volume. It still does: the sort is in `TMPDIR`, and one of up to 1 GiB falls back to memory. A larger one fails at once if `TMPDIR` is too small, instead of after hours.

Only a difference causes a read at random. Differences are legitimate while the cleaner's copy and its original both exist, because both have one version. The index's entry is then right if its value reads back.

## Result

40 million rows of 13 bytes, 12 million of them overwritten, on a tmpfs. Eight cores of an AMD EPYC, without LTO, beside other work. The runs alternated.

| | CPU time, s | Elapsed, s |
|---|---|---|
| `verify` | 91, 89, 97 | 13.3, 13.4, 14.5 |
| A rebuild | 64, 62, 60 | 9.0, 9.0, 8.7 |

That is 1.4 to 1.6 times a rebuild. The earlier `verify` was not timed on this store, which has format 6.

## What changed in its findings

- It now also reports an entry that points at a value which no commit has written.
- Beside an unreadable record, it no longer reports a row that the index has although a readable commit deleted it. The status is 8 either way.
- If damage stops the sort itself, as a damaged live list does, only the entries of damaged segments are checked.

A false report would send an operator to delete a good index. So the simulation now runs `verify` on the disk that each crash of its random schedules leaves, and requires no fault. My first version of that check also ran in tests that inject damage, and failed two of them.

## A second check

A model tester damaged 144 copies of a store with a flipped bit, a zeroed block, a truncation or a deleted file. `verify` reported 131. The other 13 were in head segments, apparently after the last batch: every record and value was still counted. It reported no fault in the intact stores of its other checks, among them one of 34 million rows. With 86 MiB free in `TMPDIR`, that one failed in 0.6 s with the needed size. An interrupted run [left its sort behind](bugs/interrupted-verify-leaves-its-sort.md).
