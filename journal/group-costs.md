# Syncs and bytes for each branch in a group

## Problem

Under Narayana, four groups with TLS [held a p99 of 10 ms only at 3,000 bookings/s](jta-measurements.md). Every `Commit` forced a sync on three members although nobody waited for it. A follower synced twice for each write of several batches, received each batch's padding, and at high rates zero-filled over twice as much as its leader.

## Changes

| Build | Adds | Why this design |
|---|---|---|
| A | `24cc62ff` | |
| B | `defers_sync` on `Commit` and `ReleaseOutcomes` | The first plan deferred every marked commit in the node. But the Rust coordinator's `commit` awaits the acknowledgement, so a lone caller would have waited 5 ms. Only the sender knows. Java sets it for both requests, and Rust for releases |
| C | The start of a follower's write in its batch headers, instead of in `log/group` | See below |
| D | No padding in appends; the leader's capacity for recyclable files on followers | A follower has no timer for the write rate, so it kept three files of each installation. An append above 1 MiB keeps its padding, to save two copies |
| E | A member's recycled file gets the target size | A follower's file was often shorter than its leader's. In one second of `strace`, 121 `fallocate` calls accompanied 475 syncs |

### One sync on a follower

A recovery must tell a torn write of several batches from damage to confirmed ones. These options lost by reasoning, and were not built:

- A file that declares once that any write may span N bytes. Damage to the last N confirmed bytes would pass for a torn write.
- The extent in another block, under the same sync. Each append would write one more block.
- A flag in the header. If the first header of the last write is lost too, the others no longer show where it starts.

Each header's tag is XORed with the count of earlier blocks in its write, and the header's checksum covers that count. Any surviving header thus says what the file said. A test loses every subset of the blocks of two writes. One difference remains: a restart deleted the file, which made the last write final. It now stays cuttable until the next append or manifest, as it was before that restart.

## Measurements

An otherwise idle 32-core AMD EPYC VM with one ext4 disk and syncs of 0.29 to 0.40 ms. The builds had no LTO, were made on another machine, and alternated three times. D and E also contain two unrelated commits. Runs lasted 8 to 12 s, so they rank options and no more. Every audit passed. Counts are for one branch on one member, from `/proc`, `ss` and a preloaded library.

Narayana in four JVMs, four groups with TLS, Zipf 0.7. 3,000 bookings/s are 2,250 branches/s on each group.

| Build, bookings/s | p50, ms | p99, ms | Leader's syncs | Follower's syncs | Its received bytes | Its zero fill | Its CPU, µs |
|---|---|---|---|---|---|---|---|
| A, 3,000 | 4.0, 3.9, 4.0 | 13.6, 10.5, 10.4 | 0.59 to 0.62 | 0.53 to 0.56 | 3,957 to 4,075 | 1,891 to 2,017 | 122 to 134 |
| B | 3.8, 3.7, 3.8 | 9.7, 8.5, 10.7 | 0.55 to 0.59 | 0.51 to 0.55 | 3,353 to 3,689 | 1,958 to 2,285 | 121 to 124 |
| C | 3.4, 3.1, 2.8 | 10.9, 9.4, 8.6 | 0.49 to 0.57 | 0.44 to 0.52 | 3,300 to 3,555 | 2,019 to 2,158 | 128 to 129 |
| E | 2.8, 2.8, 2.6 | 8.6, 8.5, 7.5 | 0.57 to 0.60 | 0.52 to 0.56 | 2,172 to 2,583 | 1,667 to 2,200 | 123 to 126 |
| A, 10,000 | 5.4, 4.8, 5.7 | 31.9, 25.1, 27.5 | 0.13 to 0.16 | 0.12 to 0.15 | 2,952 to 3,113 | 837 to 911 | 46 to 55 |
| E | 3.6, 3.5, 3.0 | 16.5, 16.0, 12.4 | 0.15 to 0.17 | 0.14 to 0.16 | 2,748 to 2,802 | 329 to 488 | 49 to 50 |

One run of A aborted one booking. Next, `single-node.toml` with 100,000 keys on one group without TLS, at 22,500/s from eight processes:

| Build | p50, ms | p99, ms | Follower's syncs | Its received bytes | Its zero fill | Its CPU, µs | Leader's CPU, µs |
|---|---|---|---|---|---|---|---|
| B | 4.0, 3.8, 4.1 | 11.1, 10.6, 10.2 | 0.091 to 0.098 | 2,255 to 2,368 | 1,394 to 1,455 | 25 to 27 | 149 to 153 |
| C | 2.8, 2.7, 2.8 | 7.2, 39.7, 9.1 | 0.087 to 0.091 | 2,237 to 2,332 | 1,287 to 1,392 | 24 to 26 | 163 to 165 |
| D | 2.8, 2.7, 2.9 | 7.1, 6.6, 10.6 | 0.083 to 0.090 | 2,056 to 2,194 | 728 to 993 | 25 to 26 | 160 to 164 |
| E | 2.6, 2.7, 2.7 | 5.5, 6.9, 5.5 | 0.090 to 0.093 | 2,085 to 2,167 | 563 to 766 | 25 to 26 | 165 to 168 |

**The wrong guess was that syncs and CPU time would fall.** A log syncs back to back at these rates, so a saved sync lets the next start sooner, with a smaller batch. The gain is latency. The leader's CPU time rose by a tenth at 22,500/s, and I did not find why.

### Who pays for a deferred sync

Milliseconds until a commit and a dependent request on the same stream were both answered. These are medians of 100, from Python against one node on a busy machine.

| Dependent request | Immediate | Deferred |
|---|---|---|
| None | 1.0 | 7.8 |
| A read of the row | 1.5 | 1.5 |
| The next prepare of that key | 3.1 | 1.5 |
| A prepare that waits for the lock | 1.5 | 1.6 |

Runs of one hot row under Narayana on that machine varied fourfold within a build, and showed nothing.

A read that arrives later, but within the 5 ms, waits for one sync that would otherwise have ended.

### Large values

Four stores of 4,000 rows of 10 to 50 KB, and 32 bookings in flight with 270 KB of values each:

| Stores | Bookings/s | KB written for each | Disk, MB/s |
|---|---|---|---|
| Nodes, E | 2,476, 2,401, 2,408 | 626 to 630 | 1,511 to 1,567 |
| Groups, C | 1,076, 776, 884 | 2,476 to 2,557 | 1,370 to 1,877 |
| Groups, E | 1,009, 1,072, 991 | 2,252 to 2,352 | 1,518 to 1,653 |

All three drive the disk at about the same bandwidth, so the disk explains the gap. The gain in rate is within the noise. A member still writes 2.8 times the values. At 45 MB/s on one group, single runs had 1.5 times from the log and the cleaner, and a follower's zero fill fell from 0.9 times to 0.14, while the leader's rose from 0.01 to 0.28. The cap of 96 MiB on recyclable files is the likely cause of the rest, and the bound on log space depends on it.

Members write no copy of the newest batch. On a single node it doubles the bytes of each batch up to 1 MiB, which is unchanged.

## Missed

| Target | Result |
|---|---|
| 1.6 times the payload on the wire | 2.4 times 1,300 bytes at 2,250/s, from 5.1, in single runs of `single-node.toml` on a busy machine; 1.6 to 1.7 at 22,500/s. The rest is the cleaner's output and index tables, and may be more in a longer run. A follower has the victims, so it could build each output from a list of ranges; that was not built |
| 5 to 6 µs on a follower at 22,500/s | 25 µs. In one run, appends took 9, the standby's replay 7, and installations and zero fill 6. The floor has no engine |
