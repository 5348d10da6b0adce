# A mirror's space

## Problem

A snapshot stages every file that a mirror lacks before it frees one. The node frees as it goes, so a mirror of equal size could need almost two copies. Both cases were reproduced on 512 MiB ext4 volumes, behind a proxy that passes at most 55 MB/s (`scenarios/mirror_volume.rs`):

| Case | Before | Now |
|---|---|---|
| 70% full, a fifth of the rows deleted, `xalog clean` | The mirror filled, refused batches and never recovered, in 2 of 2 runs | It follows. The slowest commit meanwhile took 121, 77 and 178 ms, with an optimized build on a shared machine whose load average was about 100 |
| 50% full, and all rows overwritten while one of two mirrors is down | `No space left on device` in a loop | It catches up, across a power loss |

The first attempt at the first case did not fail: one `xalog clean` stopped before half of the store was rewritten, as the node's own volume filled, and the mirror had room for that much. The test repeats the command.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Install pass by pass, and free each pass's victims | Later passes absorb earlier outputs, and tombstones are dropped in the order of the passes. The node would have to keep removed outputs and that order, across restarts. |
| The node keeps removed files until every mirror has removed them | Its full-volume rules would then cover the mirrors, but a slow link would make it refuse writes, and a full node must break pins. |
| Always delete the old files first | With one mirror, either commits stop for a whole copy, or the node's disk is the only one. |
| **A budget for the cleaner, and a discard only where the store does not depend on the copy** | The only mirror stays complete at every moment. |

The cleaner may be an eighth of the mirror's free space ahead, and always one pass. On an only mirror, batches take up to half. The rest covers two passes in progress and new head segments, which are each at most a sixteenth of the node's free space. Recycled files and old index tables are deleted when needed, since both can be recomputed.

The cost: the link limits the cleaner, and so in the end the write rate. The cleaner does nothing after a start until the first snapshot, and stops while the only mirror is down.

## Discarding

The mirror creates `log/incomplete`, and is from then on treated as damaged, which every rule already handles. The request carries a token from the listing that found no room, so a late duplicate deletes nothing.

Two wrong guesses, both found by the simulation:

- The first rule let a mirror discard if another had confirmed as much at any time. That other mirror had just been rolled back, unnoticed, so the only complete one was discarded. The other must now answer a new epoch round.
- A copy without a tip cannot identify its last head segment. A snapshot that barely fitted then did not fit, and each further discard deleted another segment. The estimate now includes that segment.

The simulation counts a discard as the one loss that a redundant store tolerates. It fails if the only mirror is asked to discard, and verifies the remaining mirror afterwards.

## Recycled files

On two loaded cores, `the_only_mirror_follows_a_full_node_that_recovers_through_deletes` stopped for good: the mirror had 0.9 MB free and needed 2.8 MB for a snapshot, while the node had 35 MB.
The node had recycled about 20 sealed files of 2 MiB as head segments. The mirror's files for them had the target size, 4 MiB, and were half unused.

A mirrored node now recycles no file that is more than a 64th shorter than the target, and a mirror none that is more than a 64th longer. The cost of the additional zero fills was not measured. Members now [resize the file](group-costs.md#changes) instead.
Truncating each finished head segment on the mirror would also cover the short segments that a node creates urgently, and a target that has just shrunk. It was not built.

## A smaller or a filled volume

The first two fixes gave the mirrors limits of their own, for values and then for deletes. Five bugs followed. On real processes every stop ended alike, in 4 of 7 runs: 2.3 to 3.6 MB were free on the mirror, and its snapshot needed 5.9 to 9.0 MB,
which is the output of two passes. The cleaner had been told that space was urgent, but only the node's own volume made passes alternate with removals and limited their size. Nothing could take back an output that did not fit.

Now the mirror with the most space is one more volume of the store, under the rules of [a full volume](full-volume.md).

| Part | Why |
|---|---|
| The mirror reports its free space together with its segments and tables: before a session's first batch, after each snapshot, and each second | The node had added its own spare segments to a figure that the mirror measured without them, and did not count the growth of the index. |
| The node subtracts what the mirror lacks. That limits spare segments, passes and merges | So the next snapshot always fits. Deletes and rollbacks end with the spare segments, and need no limit of their own. |
| Only the limit for values counts what the mirror is going to remove | A late snapshot would otherwise refuse them. For the same reason a new branch waits for up to 10 s if only a snapshot is missing. |
| Values may take two thirds of what is left until the next update | Padding and unused ends of segments let one burst of 7 KB values fill a simulated mirror. |
| A pass waits for the snapshot of the previous one while the mirror uses its reserve | A mirror stages an output before it frees the victims. |
| The mirror keeps a reserve of the node's size, and its spare segments leave the node's floor | Another process could take everything. The mirror also allocated two segments beyond the node's last, from the room of the pass. |

Counting those two segments on the node instead needed no new message. By calculation it left about one segment for deletes, so it was not built.

## What remains

Requests wait for an operator if the only mirror loses its reserve too, or if a volume never had room for one. Discarding there would leave one copy.
