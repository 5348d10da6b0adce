# Hard-linked copies

## Problem

Head segments are preallocated and overwritten in place, and removed segments are recycled. After `cp -al`, both directories name the same files, and the
directory locks differ. So a node, a mirror or a coordinator that wrote to one changed the other. Three tests in `crates/xalog/tests/end_to_end/hard_links.rs` fail without
the link check. The fourth, for backups, passed on the released build too: an update renames new files into place.

## Options

| Option | Result |
|---|---|
| Refuse to start on a linked file | Taking a copy would stop the original's next restart |
| Copy every linked file at startup | 2 TB, although only three head segments are ever written again |
| Copy the head segments at startup | Misses a link that is made while the node runs |
| Copy inside `open_for_writing`, for every caller | Loses data: a repair could replace the head's file while the writer appends to the old one |
| **The writer checks the link count before each batch** | Chosen. One `statx` of 1.2 to 1.3 µs of CPU (three runs of a million calls, ext4, a loaded AMD EPYC VM), beside a sync of hundreds. Throughput was not measured |

## Details

- The read cache holds handles of the old file, which lacks later batches. A replacement evicts the handle, and a counter keeps a concurrent open from caching it again.
- `statx` asks for the link count alone. With multigrain timestamps, a query of the times would make each following write update the inode.
- The copy writes every block. `copy_file_range` may make a reflink, whose later writes need space.
- The unfinished copy has the name of a segment that no manifest lists, so the existing cleanup deletes it after a crash.
- A linked file is deleted instead of recycled. `create_file` unlinks instead of truncating, which covers leftover temporary files and index tables.
- A linked `reserve` is deleted at startup and created again.
- A repair writes through the link. It restores bytes that both directories should have.

## Limits

The writer thread waits if it has no space for the copy. The simulated disk has no hard links, so no test covers a power loss during one.
