# A review of the cleaner, the index repair and the standby

The three were written at the same time. A reviewer who wrote none of them read their combinations, and every change to an existing test since `acc0e9f`.

## Faults

Each was reproduced first, by the test that now guards it. No simulation had found any of them.

| Fault | Cause | Fix |
|---|---|---|
| A deleted row came back after a swap | A group's located rows were swapped, and then a table read for its other rows failed with `ENOMEM`. A write before the retry named the output, which is not tracked. After a checkpoint the retry swapped the row again. | A retry compares every row with the index. |
| A deleted row came back after an index repair | A segment of live lists with a damaged first record counted as an ordinary one. The later scan was to report the damage, but a mirror can repair it first. | The scan fails at a list that was not loaded, and the repair is repeated. |
| A committed increment was lost | A rebuild marked a held counter as damaged, and its holder committed without a write. A mirror then restored the old value. | With mirrors the start fails, and is repeated with a mirror's copy. |
| The same increment was lost without a mirror, once the segment was readable again | The commit wrote nothing, so the index still pointed at the old value. The mirror's fix covered only one way to restore it. | The commit writes a value with an invalid checksum. A replay, a rebuild and the cleaner treat it as any damaged value. |
| One missing table made every mirror delete its index | A snapshot omits an incomplete index, and an installation deletes what the snapshot lacks. | A mirror's snapshot lists every table. One that neither side has is sent as zeros. |

The first was found through a changed test. The test of a swap whose table read fails had become a test that a swap reads no table, although unlocated keys still do.
The random schedules inject no `ENOMEM`.

For the damaged counter, refusing the commit would have left a prepared branch undecidable, and a tombstone would have read as an absent key. Logging the delta would let a restored
segment give the right sum, but needs a value that depends on another record, in every read and in the cleaner.

After a repair, each overwrite in an older segment is an unlocated key, and that set was copied on write, under the segment table's lock, for each victim. The passes now share it behind
a read-write lock, which an empty set skips. A key that is added during a pass only costs a lookup. The time saved was not measured.

## Checks that had become weaker

| Check | Now |
|---|---|
| A torn or missing table used to fail the simulation through its rebuild. An online repair could hide it, and the check of a recovery retried any `OVERLOADED`. | Both need an injected fault. The earlier checks also caught the new planted bug `table-sync-skipped`, through a refused read. |
| After one seed failed, damaged tables no longer started on a full disk. | They do, and the full disk ends while the check waits. |
| The history checker accepted a stale lock conflict from a replaced leader. | It does not, since the leader now confirms its epoch first. |
| The throttle's test checked the log's size only at its end. | After every branch, with the old bound before the stall. |

The expiry test of fleet backups is sound: its added checkpoint makes its precondition durable.

A quarter of the group simulation's seeds now damage the tables of any member. It found no violation in 12,024 schedules, and the single-node simulation none in 80,455.

## Not fixed

A repair needs space for its sort, and a sweep needs the repair. On a full simulated volume of 24 MiB, one lost table of 28 was repaired. With all 28 lost, 26 were still damaged
after 60 s, and a rebuild had no room either. The operator must then add space.

A damaged table together with a damaged record that no mirror has fails every repair. On a real process, `xalog clean` then exits with 7 and `xalog export` with 5, so the runbook's
export was no recovery for this case. Restoring a backup and reapplying later commits from `xalog dump` is one, and is now tested. A store with neither a mirror nor a backup has only
the dump. The repair cannot skip the record: it may be the newest write of a lost key, which would then answer with an older value.

From reading alone: a repair pauses the cleaner and its throttle for a pass over the log, so the volume can fill meanwhile. The runbook states these limits.
