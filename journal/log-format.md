# The log's framing and recovery

[docs/log-format.md](../docs/log-format.md) has the result. Except for the sync times, the options were compared by reasoning, and the chosen
ones are checked by the simulation.

## Overwriting, not appending

On one ext4 virtual disk, `fio` measured an append and `fdatasync` at 272 µs, and an overwrite of written blocks at 111 µs. With 40 writers
it was 19,000 against 31,000 syncs a second. `fallocate` alone leaves extents to convert. So head segments are zero-filled, or recycled from
victims, which saves writing every byte twice. The node has not been measured with recycling off.

A fixed 64 MiB segment with two spares would cost an empty node 192 MiB, and 200 nodes 38 GB. A fixed 4 MiB would give a 2 TB store 750,000
files. So the size follows the store and the write rate.

## Whole blocks

| Option | Problem |
|---|---|
| Continue in the last block | A torn rewrite of that block can destroy a synced batch. |
| Pad to 512 bytes | A drive with 4 KiB sectors rewrites the neighbours. |
| **Pad to 4 KiB** | A quiet node's head segments are mostly padding, which the cleaner must remove. The device writes the same bytes. |

## One sync at a time

With several batches in flight, each header needs a synced position in bytes. A position in records is not enough: if a marker is damaged,
the next batch's position does not prove that the marker was synced, and cutting there loses an acknowledged batch. With one in flight, any
later valid header is proof. That costs a scan of the rest of one segment at restart.

The first idea was for a checkpoint to point at the open batch. A marker before that batch could still be lost in a crash, which would leave a hole. It points at the batch of its last record, which is durable.

## Two checksums

One checksum for a whole record would make a damaged value hide its neighbours and the branch's locks. So the record's checksum covers the
metadata, each value has its own, and the batch's covers everything, only to tell whether the last batch is whole.

## Starting without free space

Writing the new incarnation to the manifest needs a new file, which a full volume refuses. It goes in a marker's header instead, in space that
is already allocated, and reaches the manifest with its next write.
