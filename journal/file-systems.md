# The reserve on other file systems and volumes

## Problem

The [reserve](full-volume.md) had been tested only on one ext4 volume. On XFS, `a_process_that_keeps_writing_to_a_full_volume_blocks_no_decision_or_delete`
refused deletes for its whole 120 s. With `log/` linked to a second volume a decision timed out, and with `index/` linked deletes were refused for good.

A probe on full 1 GiB loop volumes, under Linux 7.3, showed why:

| On a full volume | ext4 with a journal | XFS | btrfs |
|---|---|---|---|
| `fallocate` beyond the free space | Takes what there is | Takes nothing | Takes nothing |
| `fallocate` of blocks that the file already has | Succeeds | **ENOSPC** | Succeeds |
| Overwriting written zeros | Succeeds | Succeeds | **ENOSPC** |
| Reserve released before a file could be created | 0 | 176 KiB | 0 |
| Reserve released before 64 KiB could be written | 64 KiB | 80 KiB | Still failing after 6 MiB |
| `statvfs` just after truncating 8 MiB | 0 | 8 MiB | 0 |

The reserve grew with one `fallocate` from offset 0, so on XFS it never took anything back.

## Changes

- Allocate only the tail, and halve the step on ENOSPC.
- Try even when `statvfs` reports nothing, because the failing call makes the file system finish its deferred frees.
- **XFS can report a negative `f_bavail`** beside a writer whose allocations fail. A debug build panicked on the multiplication. A release build would have seen an empty volume.
- One whole reserve for each volume. Sizing each for its own files would save a few hundred MiB, and need two sets of thresholds.
- A reserve with holes, as `cp` makes it, is created again. It had 0 of 16 MiB allocated, and counted as complete.

## The race that remains

Space that moves between the reserve and another file is free for a moment. Two changes shorten it, and were not measured apart: a failed write allocates its
range before it copies, and a removal takes the reserve's lock before it frees. The test's writer appends 1 MiB at each interval. One run each, on an overloaded machine:

| Interval | ext4, before | XFS, before | XFS, after |
|---|---|---|---|
| 10 ms, as in the test | Deletes finish | Deletes finish | Deletes finish |
| 1 ms | Deletes finish | Reserve drained; deletes refused | Deletes finish |
| None | Deletes finish | Reserve drained; deletes refused | Reserve down from 35 to 9 MiB; deletes refused |

All 6,000 decisions succeeded in every run. No design closes the race on XFS while a checkpoint creates files, because each creation needs free space that it does not use.
Moving extents with `FICLONERANGE` was not built for that reason.

## btrfs

The node acknowledged 84 and 100 commits in 5 s on a full volume, of 3,000, and lost none. `chattr +C` would make overwrites work in place. It was rejected without a trial: it turns off
the checksums by which btrfs chooses between RAID copies that a crash left different, so recovery could accept a batch that a later read does not return. A snapshot also undoes it.
So btrfs is unsupported, and the node names the missing guarantee at startup.

## The tests were wrong too

Their filler used one oversized `fallocate`, which takes nothing on XFS. The harness checked a mount with `stat`, which fails on XFS after a shutdown.
