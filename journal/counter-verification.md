# Verifying counters and reads without locks

## Problem

The simulation's model and the history checker both assumed one writer for each key, and reads that hold their locks. Neither ran an `Increment`, so counters had only scripted tests.

## The model

It checks a reply when the engine produces it, but a grant happens earlier in the call, and other holders commit in between. So each rule uses the holders that make it sound:

| Rule | Holders used |
|---|---|
| After a grant, a vote or a restart, every holder can commit in every outcome | Those that certainly still hold |
| `CONDITION_FAILED` holds for every outcome, at some step of the call | Those that certainly held at that step |
| `LOCK_CONFLICT` needs an undecided outcome | All possible ones at the start, since a decision only removes outcomes. Any concurrent increment of the key also justifies it |

A held counter cannot be read. After each restart and rebuild, increments of 0 with bounds at and just inside its lowest and highest outcome determine its value and reservations instead.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| An increment followed by a read, write or delete of its key named no replaced value. The segment's history kept the old value live, so the cleaner copied it as current | Review, and 3 of the first 100 seeds | The write takes the counter's location |
| A damaged value under a prepared holder made every rebuild fail, even after cleaning | The corruption test, once its stores had counters | The counter is marked damaged. Its holders commit without a write, and the key answers `DATA_CORRUPTED` until it is overwritten |
| A checkpoint with a counter's version beyond the log caused a panic at the commit | Checkpoint fuzzing | The checkpoint is rejected |

After the first fix, 68,708 crash schedules and 4,022 with mirrors found no violation.

## Planted bugs

| Hazard | Patch | Caught after, in schedules |
|---|---|---|
| Commits of one counter are not one step | `counter-commit-uses-stale-value` | 32 |
| | `threads-counter-unlocked-before-insert` | The first seed on real threads. No await separates those steps, so the deterministic scheduler cannot interleave them |
| A dead value is missed | `counter-holders-replace-one-location`, `counter-write-replaces-nothing` | 126; 2,659 |
| A holder does not count as a writer | `counter-holder-is-no-writer`, `read-committed-does-not-wait`, `counter-rollback-raises-no-fence` | 37; 38; 9,105 |
| An increment is omitted | `counter-reservation-not-restored`, `counter-missing-from-one-phase-commit` | 32; 28 |
| The grant rule | `counter-failure-ignores-holders`, `counter-grant-ignores-other-bounds`, `counter-grant-reveals-unsynced-decision` | 32; 39; 21,031 |

The model attributes to a grant only the decisions from before its call. A patch that ignored a rollback *during* the wait was not caught in two minutes, so `grant_waits_for_the_sync_of_the_rollback_that_permitted_it` scripts that case.
No code reserves space for the larger commit records, so that hazard has no line to patch. `holders_that_filled_the_volume_can_commit` tests it.

## The history checker

A counter has no order of versions, so the checker bounds each read, grant and failure by prefix sums over time. The first version counted each increment by itself, and reported 40 false violations in a chaos run:
a branch holds the *sum* of its deltas, and a reader's own earlier request was counted twice. The same history passes with both corrected.

## Changes to existing tests

- The fixed seeds reached a crash in a segment's recycling only by chance, and missed it with the new workload. One fault in 20 now aims at that rename.
- Counting retention in running time had given simulated outcomes three periods to expire, where the earlier test and the manual allow two. The fixed seeds pass with two.
