# A full volume

## Problem

Three things were open. A test's minimum usable share had been lowered from 60% to 40% when fixes enlarged the reserve. Deletes had once
been refused for 120 s, without diagnostics. And the simulation's full-volume test had a few keys, so it never had to free space in steps.

## Capacity

New values needed the reserve, and as much again free. With 64 MiB branches the reserve holds two such segments, one to write and one to
clean, so a 1 GiB volume set aside four.

| Option | Usable, 64 MiB branches | 500-byte values |
|---|---|---|
| The reserve's size again | 50 to 56% | About 70% |
| Without one of the two large segments | Not built: 56 to 62% by calculation, so the test would be unreliable | |
| **The reserve's size for segments of the current target size** | 62 to 68% | 72 to 73% |

The free space only keeps routine background work from releasing the reserve; every guarantee rests on the reserve itself, which keeps
both large segments. The cost: cleaning a large segment on a nearly full volume now releases the reserve, and new values are refused until that pass ends.
Ten runs gave 62% twice, which is ten branches, and 68% eight times; nine branches would fail the test.

## Two deadlocks

A new test on the simulated disk fills a volume with rows of 20 to 4,000 bytes, lets another process take the rest, decides up to 1,500
branches singly, and deletes two thirds of the rows in random order, with power losses. The old code failed 17 of its first 48 seeds, for good.

**The index took what the cleaner freed** (most of them). A pass writes a new index entry for each survivor. At 10% dead, rows below about
130 bytes cost more in entries than they free. Compaction needed room for the whole index, and spare segments were allowed to take that room,
so it never ran again. With default options, 200 MiB and 30-byte values, the node ended with 124 runs, an index larger than its live data, and
0.8 MB free. It now finishes the same deletes in 30 simulated seconds.

| Change | Why |
|---|---|
| Spare segments leave room for a merge too | Otherwise deletes starve compaction. |
| A step needs room for one table, not for a merge | A merge that had started had already used part of that room, and stopped halfway. |
| The cleaner can ask for a merge of the whole index | The usual rule waits until the newer runs are as large as the oldest. |
| Passes and steps take turns | Both checked the same free bytes. |
| Below 10% dead when deletes are refused | Scattered deletes can use up the reserve before any segment reaches 10%. |
| Dead data before tombstones | Rewriting the oldest segments came first, and frees nothing until all are done. |

These were not measured apart. The first version kept the old estimate of a merge, four tables, and failed 2 of 200 seeds: a merge keeps
one partly read table of *each* run. The estimate now counts them.

**Decisions took the checkpoint's space** (the others, and 15 of 200 after the changes above). A decision that comes alone takes a 4 KiB block.
Those segments are all dead, but cleaning them needs two checkpoints, and the writer may take the last byte first.

| Option | Result |
|---|---|
| Keep the checkpoint's space from the writer | Deadlocks: a checkpoint waits for the log's sync. |
| A block in the reserve for each branch in doubt | Not built: 800 MB at the limit of 200,000 branches. |
| **Decisions wait for up to 1 s, once, on entering the last segment** | No failure in 200 seeds. |

This is a delay and not a proof: a cleaner that needs over a second for each remaining segment can still lose.

## The 120 s

It first resisted reproduction: the old code passed 6 of 6 simulations of that test at its own size. Then it failed once in CI, with diagnostics. The
other process's file had 178 MiB, where 53 had been free and the reserve had 78. The node was left with 25 MB, less than the 41 MB that it keeps for a pass and a
merge. It had nothing to clean, and refused deletes for good.

The reserve was deleted whole at the first failed write, on the assumption that whatever had filled the volume had stopped by then. On a slow disk `dd` spends
a long time on the last megabytes, and was still running. A process that logs and ignores errors would never stop.

| Option | Result |
|---|---|
| Wait a second before deleting the reserve | Not built: it would pass the test, and fail beside any process that keeps writing. |
| Make the reserve of files, and rename them into use | Not built: it leaks nothing, but tables and outputs have no size in advance. |
| Shrink by one write's needs, and refill after each removal, leaving 16 KiB free | A simulated process took those 16 KiB every 230 ms, until the node was stuck. |
| **The same, and refill to the last block after each such write** | 128 of 128 seeds beside that process, where the old code failed 6 of 8. 192 of 192 without it. |

It is a wrapper around the file system, so the log, the index and recovery use the reserve without knowing of it. That removed the release request, and
recovery's second attempt. The race remains for the microseconds between a truncation and its write, and between an unlink and the refill.

**When part of the reserve is lost anyway,** keeping room for a merge that cannot run helps nobody. So the floor for spare segments drops to one pass and its
checkpoint when the cleaner has nothing to do. With a reserve cut to four segments, 63 of 64 seeds recover instead of 56; with five, 64 instead of 62. The first version
dropped the floor at once, also while a victim only waited to be deleted. Deletes then took the room of a merge that would have fitted, and a seed with a whole reserve deadlocked. The
stall must now last for 1 s.

`a_process_that_takes_the_reserve_too_only_delays_decisions` passed 36 of 36 runs, six at a time on eight shared cores.

## Full between two checkpoints

A test that fills a 512 MiB volume with branches of 1.3 MB was once refused after 23,600 rows, where it needs 24,576. A record never spans segments, and segment sizes follow the write rate, so the
unused tail of a segment was between 6% and 25%, depending on the machine's load. The cleaner can free those tails, but it planned only after checkpoints, 48 MiB apart, and so often started once the volume was full.

| Change | Why |
|---|---|
| The cleaner plans again when the free space has fallen by an eighth | The allowed dead data depends on it. |
| The throttle reaches its lowest rate four segments before values are refused | A pass takes space before it frees any. |
| Files that wait for recycling are deleted eight segments before that refusal | Otherwise the victims keep their space. Pinned files stay, so that snapshots and backups continue. |

These were not measured apart. Eight runs at once stored 24,720 to 25,360 rows before, and 26,240 to 26,640 after. Four simulated volumes of 160 to 208 MiB with tails of 30% refused their first value at 47 to 54%
of their size, and now do at 64 to 72%. The lowest rate is 2 MiB/s and not zero, so a cleaner that stalls for long still lets the volume fill.
Extending a segment for the record that does not fit would avoid the tails. That was not built, because it changes the size of the reserve and a mirror's use of space.

## A full volume

The node keeps a `reserve` file on each volume of the store, sized for one cleaning pass, three segments, a checkpoint and a merge of the index.
Before a branch of 1 MiB or more is logged, the reserve grows to hold that record too, or the branch is refused.

| Free space | Refused with `STORAGE_FULL` |
|---|---|
| At least a checkpoint, a merge and four new segments | Nothing |
| Less, or the reserve is in use | Branches that store a value |
| A new spare segment would leave too little for a cleaning pass, a merge and a checkpoint | All new branches. The two spare segments are left for decisions |

The reserve shrinks by what one write needs, when that write fails for lack of space, and takes back the space of each removed
file at once. A process that keeps filling the volume gets only what it writes in the moment between two such calls. If too little is left for a merge, and nothing
can be cleaned for 1 s, deletes may use the merge's room. On a full volume cleaning passes and merges run one at a time. When the log enters its
last segment, decisions wait for up to 1 s, once, so that the cleaner can free another.
The node accepts values again by itself once the reserve has its largest size since the start, and the headroom is free.

A read that finds no free file descriptor or memory gets `OVERLOADED`, and the cleaner and compaction repeat theirs.
Opening a file for a write, or a directory for a sync, waits up to 60 s for a free descriptor.
Any other failed write or sync stops the process, and is never retried.

## On a full volume

A pass adds an index entry for each survivor, and only a merge of the index removes the old one. With small rows a pass
therefore loses space at first. The cleaner takes the first of these that applies, among the segments whose survivors fit.

| Condition | Action |
|---|---|
| One more pass could leave no room for a merge | Merge the whole index. Meanwhile clean only segments that gain space at once |
| A segment has 10% or more of dead data | Clean those with the highest share |
| Even deletes are refused | Clean any segment with more than two dead blocks |
| Tombstones that cannot be dropped exceed 0.5% of live data, or deletes are refused | Clean the segments with the lowest horizons |
| A tenth of the index lies outside its oldest runs, or deletes are refused | Merge the whole index |

Deletes that are scattered over a large store free space slowly, because each segment is copied for a small gain. Deleting
rows that were written together is fast.
