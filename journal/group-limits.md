# What bounds a group's commit path

## Problem

After [sending ahead](commit-path.md) and [packing](thread-packing.md), a group still missed its targets for rate, CPU time, idle latency and bytes on the wire.
The leader's 148 to 163 µs for a branch also looked like a regression from the 87 µs of the first profile.

## Method

Unless a section says otherwise, the runs are from otherwise idle 32-core AMD EPYC VMs with one ext4 disk without a journal, syncs of 0.22 to 0.37 ms, and no LTO. They are short, and rank options. Every audit passed.
`benchmarks/member-costs` ran `single-node.toml` with 100,000 keys on one group without TLS. Narayana ran in four JVMs on four groups with TLS, at Zipf 0.7.

In a table of variants, each column is **one run** in which all members switched variants every 250 ms, in a shuffled order, so each variant had 2 to 4 s.
`a9f8ee76` has them in `benchmarks/group-limits.patch`, which applies to `0c0c2340`, and `77e27290` removes it.

## The 87 µs were another method

| Leader's CPU time at 22,500/s from 16 processes; a prepare's p50. Single runs of 3 s | `0d4ad8fc` | `0c0c2340` |
|---|---|---|
| All processes on 6 cores, as in the first profile | 83 µs; 5.7 ms | 85 µs; 8.8 ms, with a p99 of 295 ms and reconnections |
| On 32 cores | 165 µs; 2.1 ms | 139 µs; 1.5 ms |

On saturated cores, requests queue for a CPU and then share their wake-ups, system calls and syncs. So the low figure came with three to six times the latency, and nothing has regressed.
The target of 45 µs and the floor of 20 were derived on such cores. The leader takes 36 to 38 µs when it is saturated itself.

## One prepare

`strace` of a leader and a follower at 50 branches/s shows these system calls between a request and its reply:

| Thread | Calls |
|---|---|
| The leader's request thread | Wakes; `recvfrom`; `preadv2` for each uncached block; one `epoll_wait` for further requests; `writev` to each follower; `futex` for the writer |
| Each follower | Wakes; `recvfrom`; `statx` for [hard links](hard-links.md); `pwrite`; `fdatasync`; `writev` |
| The leader's writer | Wakes; `statx`; `pwrite`; `fdatasync`; a write to an `eventfd` if a follower was faster |
| The request thread | Wakes for each confirmation; `recvfrom`; `writev` to the client |

With the client's, four wake-ups are in series, and each member syncs once. The only needless work was beside this path: see [timestamps](#timestamps).

## Variants

Cells are a prepare's p50 and p90 in the leader, in ms, and the CPU time of the leader and of a follower for a branch, in µs.

| Variant | 200/s | 2,250/s | 22,500/s |
|---|---|---|---|
| **Unchanged** | 0.73, 0.88; 966, 613 | 0.93, 1.33; 412, 173 | 1.37, 2.40; 135, 36 |
| The leader writes 2 ms later, so its followers commit | 0.77, 0.94; 988, 633 | 1.06, 1.68; 379, 193 | 1.31, 2.22; 129, 29 |
| The second follower gets its batches 1 to 2 ms later, together | 0.72, 0.86; 1,079, 602 | 0.96, 1.51; 427, 160 | 1.40, 2.41; 130, 34 |
| An inline sync if the writer is idle | 0.75, 0.90; 940, 574 | | |
| That with the late follower | 0.71, 0.85; 1,003, 560 | 0.96, 1.54; 398, 135 | |
| The request thread polls for up to 1 ms instead of sleeping | 0.75, 0.90; 1,986, 617 | | |
| Lockstep: no batch until the last is confirmed | | 0.97, 1.40; 415, 171 | 1.29, 2.22; 128, 31 |

| Variant | Saturated, thousand branches/s | Narayana at 12,000 bookings/s | The same with [emulated disks](commit-path.md#measurements) |
|---|---|---|---|
| **Unchanged** | 88 | 3.03, 5.8; 146, 54 | 1.34, 2.23; 176, 46 |
| The late leader | 87 | 2.99, 5.9; 143, 57 | 1.39, 2.46; 167, 45 |
| The late follower | 91 | 2.90, 6.0; 143, 46 | 1.48, 3.34; 168, 38 |
| Lockstep | 95 | 2.64, 5.5; 141, 53 | 1.30, 2.18; 171, 45 |

In the runs of this table the VM waited for its host's CPUs for 3 to 11% of the time that it used.

- **The wrong guess was that the third sync is the cost.** A late member saves up to a third of the syncs, at most 8% of the leader's CPU time, and no latency. With a disk for each member it gives up the faster of two syncs, and the p90 rises by 10 to 50%.
- **Lockstep** gains on a shared disk, as it did before, and 2% on separate ones. It would add half a round trip across zones, so it stays out.
- **Polling** doubles an idle leader's CPU time, and gains nothing.

## Timestamps

A follower's standby opened the head segment every 5 ms, and asked for its length with a full `statx`. Since Linux 6.13 that gives the file's next write a fine-grained timestamp, which also advances the
clock for all other files. So the next write of every log on the machine changed its inode, and without a journal `fdatasync` then writes one more block. In a test program on a busy machine, a query and a write of one file advanced
the time of a new file in 1,999 of 2,000 rounds, and a query of the length alone in 215. `File::get_length` now asks for the length alone.

| Narayana, medians in ms | 12,000 bookings/s | 10,000 | 10,000 | 10,000 |
|---|---|---|---|---|
| A sync, with the full query | 0.99 | 0.99 | 0.84 | 0.80 |
| **With the length alone** | 0.85 | 0.93 | 0.78 | 0.70 |
| A prepare in the leader, with the full query | 3.03 | 2.81 | 2.22 | 2.08 |
| **With the length alone** | 2.55 | 2.80 | 2.12 | 1.92 |
| That with lockstep | | 2.59 | 2.09 | 1.74 |

It gains in each of the four runs, although by less than the runs differ from each other. Shorter syncs make smaller batches, so the CPU time did not fall. A single group gained nothing at any rate, and a file system with a journal was not measured.

## A group's rate

Single runs of 4 s, with 6 coordinators:

| | Thousand branches/s | Disk, MB/s |
|---|---|---|
| One node, 1,024 in flight | 167 | 864 |
| A group | 111 | 1,140 |
| A group without any zero fill | 110 | 660 |
| A group with 2,048 in flight | 139 | 1,437 |

The guess was that three logs exhaust the disk's bandwidth, but 42% fewer bytes gained nothing. The rate is 1,024 divided by the latency of two commits, and a group adds 1.5 ms to each: a batch of about 200 KB is sent twice,
received, verified, and may wait for the follower's previous sync. A control on tmpfs answered nothing, because both node and group were slower there.

| Thousand branches/s, in three further runs | | | |
|---|---|---|---|
| **Unchanged** | 107 | 110 | 108 |
| Appends above 32 KiB keep their padding, which saves three copies | 117 | 115 | 105 |
| Lockstep | 113 | 109 | 105 |

Neither exceeds the noise, so lockstep's 8% above were probably noise too.

## Bytes on the wire

Three groups ran side by side at 2,250/s for 120 s after 45 s, once, on six cores of a busy machine, with tmpfs and emulated syncs of 0.3 ms. The cells are bytes to one follower for a branch with 1,272 bytes of keys and values, without TCP's headers.

| Variant | Appends | The cleaner's output | Index tables | All received | Of the payload |
|---|---|---|---|---|---|
| **Unchanged** | 1,519 | 1,179 | 359 | 3,062 | 2.4 |
| LZ4 for each frame | 1,395 | 1,138 | 262 | 2,820 | 2.2 |
| Cleaning starts at 100% of dead data, instead of 39% | 1,519 | 538 | 277 | 2,363 | 1.9 |
| Unchanged, on a disk with syncs of 9 ms, in another run | 1,468 | 480 | 205 | 2,168, as the leader counted them | 1.7 |

The last row suggests the cause. At this rate about two branches share a padded batch of 4 KiB or more, so padding makes a new head segment the cleaner's best victim, and it copies values that would soon have died. Larger batches leave them in place.
Compression gains 8% on these random values, for CPU time in each commit. Later cleaning breaks the bound on log space. Neither stays. Only a follower that builds the output from its own victims could reach 1.6; that was not built.

## Large values

[The disk explains the gap](group-costs.md#large-values) to single nodes as far as equal bandwidths can show. To find what a member writes, four groups ran that kind of load for 4 s each, once, without a history:

| | Bookings/s | Disk, MB/s | A member's bytes, of the values |
|---|---|---|---|
| **Unchanged** | 1,388 | 2,150 | 1.9 |
| Without any zero fill | 1,322 | 1,340 | 1.25 |

So zero fill is most of the amplification. **But the rate did not rise without it,** so bandwidth is not the whole explanation. A sync then has to allocate its blocks, which may cancel the gain; that was not isolated.
The 1.9 are below the earlier 2.6, probably because a history prevents recycling until it is full.

## Against the targets

| Figure | Target | Result | Roofline | Attempts | What bounds it |
|---|---|---|---|---|---|
| A group's rate, of one node's | 80% | **Missed:** 66% | 100% with enough in flight; twice as many gave 83% | [One sync on followers](group-costs.md), [sending ahead](commit-path.md), no zero fill, fewer copies, late members, lockstep | The added latency in a closed loop |
| Leader's CPU time at 22,500/s | 45 µs | **Missed:** 131 to 139 | 20 without an engine, on saturated cores; 36 to 38 for this leader when saturated | [Packing](thread-packing.md), late members, lockstep | Request threads take 89 µs, against 27 when saturated: small batches, and cold caches after each wake-up. The writer and the confirmations take 23 |
| The same at 2,250/s | 200 µs | **Missed:** 406 | 105, on busy cores | [Shared confirmations](thread-packing.md), late members, an inline sync | Each member syncs 0.7 times for a branch. A follower, which runs no request, takes 173 µs |
| A prepare on an idle group, as the client sees it | 0.7 ms | **Missed:** 0.94 and 1.02 | 0.45; a single node takes 0.65 | An inline sync, late members, polling | A sync of 0.39 ms beside two others, and four wake-ups |
| Bytes to a follower at 2,250/s, of the payload | 1.6 | **Missed:** 2.4; 1.4 to 1.6 at 22,500/s | 1; the appends alone are 1.2 | [No padding](group-costs.md), LZ4, later cleaning | The cleaner copies nearly every value once |
| Large values | An explanation, and fewer bytes | Partly met: the gap is explained only in part, and zero fill fell [earlier](group-costs.md#large-values) | 1 times the values | Recycled files of the target size, no zero fill | The disk's syncs or bandwidth |
