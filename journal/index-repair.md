# Repairing the index online, and rebuilding it in parallel

Two damaged bytes in a table stopped the engine, which reopened with a full rebuild: 59 to 72 s for 10.5 GB, with `Recover` refused.
Figures are from an 8-core AMD EPYC VM with ext4, where an append and its sync take 0.3 ms. Builds have no LTO.

## Options

| Option | Verdict |
|---|---|
| Rebuild a second index in the background and swap it in | Not built. It needs the index's size again, and must merge the inserts that came meanwhile |
| Drop the table and carry on | Wrong: older runs would revive deleted and overwritten rows |
| Rebuild the table's whole key range | Not built. A small, recent table spans almost every key, so this is the first option again |
| **Rebuild only the key ranges of the damaged blocks** | Chosen. The sort is tiny, so a repair is one read of the log |
| **Copy the table from a mirror** | Tried first. The checkpoint has the root's checksum, so any copy can be verified |

Affected requests get `OVERLOADED`. `UNAVAILABLE` means "unanswered" to every client, which would then leave a node that serves its other keys.

## Why a repair from the log is safe

The new table has the intact entries, and for lost ranges the *difference* between the log's state and the older runs, with tombstones where the log has no row.
Newer runs shadow it, so it may hold a later state than the old table did.

| Hazard | Rule | Check |
|---|---|---|
| The log has dropped a tombstone whose row is in an older run | Write a tombstone for each such key | Planted bug, caught in seed 66 |
| The new table has a key that the old filter excluded, so a newer merge drops its later tombstone | A marked table may contain every key | `a_key_that_is_deleted_during_a_repair_stays_deleted` |
| The cleaner removes a segment, or a tombstone, during the scan | It pauses, and its pressure is 0 | Planted bug, caught in seed 297 by an assertion, not by a wrong answer |
| A checkpoint that was cut earlier lists the new table, but not a segment that it points at | The repair's cut is a checkpoint | Crashes in the simulation |
| An interrupted pass left two copies of a value, and the repair picks the other | Clear the row cache and the cleaner's marks | An index test for the cache. Without the call for the marks, 45 s of simulation found nothing |
| A running merge step publishes its old inputs | Wait for it; later steps skip the merge | No test reaches this wait |
| A start needs the heuristic decisions | The checkpoint has a copy of those tables, up to 512 KiB each | `scrub.rs` |
| The log is damaged too | Install nothing, keep serving, and try again | `corruption.rs`, on a real process |

Marks are not stored. After a crash a read or the scrubber finds the damage again. 40,337 schedules with 7,612 repairs had no violation.
The copy from a mirror is tested only on real processes.

## The cost of a repair

One damaged block in a store of 10.5 GB, beside 2,000 unrelated branches/s, over 5 s. The node had at most 54 MB resident.

| Reads on four threads | Repair | p50 | p99 |
|---|---|---|---|
| No repair | | 2.0 to 2.8 ms | 3.9 to 7.9 ms |
| 4 MiB of read-ahead, one run | 14.5 s | 92 ms | 166 ms |
| **128 KiB at a time**, two runs | 34, 32 s | 7.1, 5.7 ms | 29, 14 ms |

By extrapolation, 2 TB take 1.7 hours, during which only the lost keys are refused. The scrubber reads segments in the same way.

## The parallel rebuild

Threads take whole segments and spill their own runs, and merges are split into key ranges. Repair and rebuild share that code.
The old builder also summed the sizes of all its chunks for every entry, and synced its temporary runs. These gains were not measured separately.

19 million rows that were loaded in scattered order, 10.5 GB, after the guest's page cache was dropped:

| | Seconds | Peak memory |
|---|---|---|
| Before | 64, 72, 59 | 90 MB |
| **After** | 7.7, 6.5, 6.4; one further run took 13.0, with twice the system time | 235 to 247 MB |
| Eight `dd` processes, direct | 5.1, 5.2, 5.3 | |
| The same through the page cache | 3.9; once 13.0 | |

That is 66 to 84% of the direct bandwidth, and 50 to 61% of the best read; the slow run had 40% and 30%. The rebuild takes 30 s of CPU time, half of it in the kernel,
so eight cores cannot exceed about 2.8 GB/s.

## Wrong guesses

- Verification skipped the blocks below a trimmed table's first key, but a merge reads them. It now reads every block.
- The index's random test first required fewer than 10,000 of 60,000 reads to be refused. That number had no basis, and the result was 10,120. It now requires fewer than half.
- The first schedules waited for a repair on a disk that was full from the start, and that they freed only after that wait. A repair needs room for a checkpoint and one table.

## Limits

A start rebuilds only if [the copy of the checkpoint](bugs/k40-damaged-checkpoint-replays-whole-log.md) is unusable too. A follower does not scrub its tables. A new branch is refused if its XID needs a lost part of an outcome table.
Without a mirror, the cleaner copies a damaged value into a new batch, after which only a read or `xalog verify` reports it.
