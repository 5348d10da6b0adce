# Large branches beside small ones

`crates/xalog-harness/examples/large_branches.rs` prepares and commits 2,000 small branches/s in an open loop, and one large branch of 1 MiB values every 2 s on another connection.
The machine is an 8-core AMD EPYC VM with ext4, where an append and its sync take 0.3 ms. Builds have no LTO.

## The cause

The profile showed copies, page faults and checksums on the request thread and on the writer. The record was encoded under a branch shard's mutex, and copied under the log's.
The writer then checksummed it, copied it again when the padding grew the buffer, wrote it, synced it, and freed it under the log's mutex. Every later record waited.

## The roofline

While a record is written in order, nothing after it is durable. 64 MiB take 16 ms at this disk's 4.3 GB/s of direct writes, and 67 ms at 1 GB/s.
A stall of *T* every 2 s gives a p99 of about *T* − 20 ms. Removing the copies alone would therefore leave about 50 ms on an ordinary disk.
With the write outside the log's order, the bound is the p99 without large branches, plus one piece of 1 MiB ahead of each sync.

| Option | Verdict |
|---|---|
| Split the record into interleaved chunks | Not built. It would also help mirrors, but changes the format, the cleaner, checkpoints and the rebuild |
| Write ahead into the next spare segment | Not built. A busy log reaches that segment first |
| **Stage the values in a file that becomes the next head segment** | Chosen. Readers see an ordinary record, whose metadata is padded to a length known in advance |

Records of 4 MiB or more are built on a blocking thread, one at a time. They are staged if they would start a segment anyway, or fill half of one.
The writer swaps the file with the spare, which is recycled, and writes the first and last blocks. Stream requests above 2 MiB are decoded off the request thread.
These changes were measured only together.

## Results

| Small branches, ms | p99 before | p99 after | Maximum before | Maximum after |
|---|---|---|---|---|
| No large branch, 8 to 10 s | 3.3 | 3.4 | 13 | 10 |
| 64 MiB, alternating; 30 s before, 60 s after | 144, 139, 137 | **6.5, 4.0, 5.9** | 195, 168, 178 | 72, 59, 67 |
| 40 MiB, 14 to 20 s | 77 | 5.3, 9.8 | 115 | 12, 26 |
| 64 MiB, one request thread, 14 s | 193 | 7.9 | 236 | 36 |
| 64 MiB, one mirror on the same disk, 14 s | Ended with `OVERLOADED` | 309 | | 438 |

The large branch's own median fell from 306–322 ms to 268–287 ms.

**Mirrors and groups are not fixed.** The batch still crosses the network, and is written by the follower, in order. That needs the payload to be staged on followers too.
A branch with very many keys still encodes and indexes them under its shard's mutex; that was not measured.

## What failed

The first version staged whenever the log's floor allowed it. On XFS a full volume then held nine of the largest branches, below the 60% that its test requires, because admission counted
the staged file against its own record. Staging now needs room for four records.
