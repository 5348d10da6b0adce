# One retention mechanism

## Problem

Followers, backups and repairs shared one anonymous pin. When the kept files exceeded the limit, or the volume filled, the node deleted those of every pin, so one slow backup failed a follower's catch-up. The holder then saw a missing file. Snapshots would have added up to 64 holders that any application can create. This was found by reading, and was not reproduced.

## Options

| Option | Verdict |
|---|---|
| Stop the cleaner while a pin exists | One reader would fill the volume |
| Hard links in a directory for each holder | Survives a restart, which no holder needs, and takes inodes on a full volume |
| **A holder for each pin, with a priority and a budget** | Chosen; `docs/cleaner.md` has the table |

## Details

- An expired pin's files are deleted, never recycled. A reader that has one open thus gets the right bytes, and replication needs no check after each read.
- An expired pin keeps nothing further. The old one went on keeping later files, which let a follower continue if it had passed the deleted ones. A session now takes a new pin for that.
- A snapshot's pin omits later head segments. It would otherwise keep 300 GB a day that it never reads.
- A full volume expires one kind of holder at each check of the free space, so a follower's pin outlives a backup's only if deleting the backup's files frees enough.
- A snapshot is charged for the obsolete index tables that it keeps. So is a backup, twice a second, and its expiry releases them. So is a follower, unless its checkpoint is still the published one. That was left out at first, because the follower would take a deleted table for a damaged one. Its transfer now skips a table that neither the pin nor the published checkpoint keeps, as it skips a removed segment, and continues with a later snapshot.
- The change feed's history is not built. It belongs between `Snapshot` and `Backup`, with a pin whose first segment advances.

The simulation of snapshots found an older fault. On a full volume, any obsolete table made a checkpoint due, even if a pin kept it, so checkpoints followed each other without a pause. Simulated time stopped, and the run never ended. A checkpoint is now due only if it can free a table.
