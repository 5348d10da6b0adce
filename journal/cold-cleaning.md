# Cleaning a cold store

[docs/cleaner.md](../docs/cleaner.md) has the rules. This has the alternatives and the runs.

## Method

`workloads/cold-steady-state.toml` with `scatters_rows`, `--coordinators 2 --streams-per-node 3`, optimized without LTO. The memory limit is an eighth of the data, and the cache a quarter
of that. The load generator shares the node's 8-core AMD EPYC VM. A sync takes about 0.3 ms, and the idle disks do 53,000 to 79,000 random reads a second and 1.8 to 2.6 GB/s sequentially.
A VM's speed drifts by 25% within minutes, and two of the four lost up to 36% to steal time. So counts for each branch are more reliable than rates.
Write amplification (WA) is the bytes of log, cleaner and index over the 1,296 bytes of keys and values in a branch.

## Problem

With 8 GB, two runs did 22,300 (the offered rate) and 27,000 branches/s before cleaning. Six minutes in they did 9,300 and 7,000, a quarter of all seconds were below half the mean,
and the cleaner took 100 to 130 µs of CPU for each branch. It looked up nearly every value, because segment histories covered only recent head segments.

## Four candidates

Estimates for 2 TB: 4.6 billion rows, a 16 GB cache, and about four copied rows for each branch.

| Design | Extra I/O for a branch | Other costs | |
|---|---|---|---|
| Persisted dead offsets | Four small index entries, and their merges | Offsets in the log; version 1 stores and rebuilt ones need lookups for a whole turnover | Built |
| Liveness from compaction | None | Proves a value live only at a merge of the whole index, about once a turnover, so most survivors still need a lookup | |
| Stable value addresses | Saves the relocations' index writes, about 0.3 of WA; adds up to one read for each cold value | Says nothing of liveness; a new format | |
| One sweep for many victims | 4 KB read sequentially | Sorting the victims' keys takes 40 bytes for each row, dead or live, and reads the victims twice | Built, inverted |

The inversion: the index already has each value's segment, so the sweep needs no key from the victims. It keeps 8 bytes for each live row of the chosen segments (`67d71a8`).
Marks are used for minutes or hours, so overwrites since the sweep are recorded by offset. That record also freed the swap from the index: before, any merge that dropped a tombstone
during a pass made the swap look up every row again.

6 million rows, 320 MiB, 256 branches in flight, 200 s; one run on each of three VMs, and on two for the first row. The last four columns are of the last 40 or 64 s.

| | Branches/s, whole run | Reads | Cleaner and compaction, µs | Index WA | Log over live data |
|---|---|---|---|---|---|
| Histories and lookups | 11,200, 13,000 | 4.3, 5.2 | 90, 123 | 0.31, 0.44 | 1.57, 1.58 |
| **Sweeps** | 22,500, 24,100, 16,900 | 3.1, 3.1, 3.0 | 24, 22, 30 | 0.29, 0.31, 0.38 | 1.60, 1.54, 1.52 |
| Dead offsets in the index (`918eace`, removed by `dafe02c`) | 26,900, 17,900, 21,500 | 3.2, 3.0, 3.0 | 22, 34, 32 | 0.49, 0.60, 0.59 | 1.93, 1.56, 1.67 |

The first row ran on the two slow VMs, where sweeps did 18,400 and 14,500. The two designs' throughput cannot be told apart. Sweeps won on index writes, and because they keep nothing
that a restart, a rebuild or an old store could lack. The other design's log grew because the prototype never forgot a key whose value moved during its overwrite, and so made 25 times as many lookups.
A complete version could avoid that.

## What else was tried

| Change | Result |
|---|---|
| Read-ahead in merges (`573f28a`) | The guess was that a sweep is bound by CPU. Beside cold reads, one of a 1 GB index took 8 to 16 s, about half of the cleaner's time, and new branches were slowed. It now takes about 4 s. Kept |
| Evict a cold victim and its copy from the page cache (`9dd769a`, removed by `3691244`) | 2 to 3% fewer reads in three pairs. The runs were 8 to 15% faster, but so were their first minutes, with little cleaning |
| The second codec, without copies of keys | Deleted. [background-cpu.md](background-cpu.md) has its own gain, 0.05 of 30 µs; it was not measured apart again |
| A cached store, `single-node.toml`, three alternating runs of 40 s | 54.1, 51.6 and 57.2 µs a branch with histories and that codec; 55.3, 57.1 and 55.5 with sweeps, and 3% more written bytes |

A sweep's pin keeps replaced tables on disk, and meanwhile causes a checkpoint every second, as a backup does. Lookups now run on the cleaner's own thread, so `xalog clean --segment` is slower on a cold store.

## Tombstones

A cold segment with one dead value held back every horizon, so 5% of tombstones forced a copy of all cold data.

| Rule | Why not |
|---|---|
| Spread that copy evenly | It still copies everything |
| Advance the horizon of a segment without dead values | One update in 150,000 rows defeats it |
| Keep each row's first version, so that a tombstone ignores older segments | Changes every index entry and write record, and does not help deletes of old rows |
| A filter of the cold segments' dead keys | Reads all cold data, and a restart loses it |
| **Log the marks as a live list** | Chosen: about 2 bytes a row, and no access to the segment |

Two traps: an advanced horizon must not free the decisions of the segment's prepare records; and a list may exclude either copy of a duplicated prepare record, so a rebuild must add both.
In the runs below, tombstones stayed under 4% of live data.

## The throttle

The admission queue was gradual, but its input went from 0 to 1 within 3% of the log's limit, whatever the free space. A bulk delete lowers live data, and with it that limit, faster than any cleaner can follow.
The input is now the excess over the free space. The price is that 1.5 times live data is no longer enforced while the cleaner is behind.

`examples/bulk_delete.rs` deletes 3 of 6 million scattered rows beside 1,000 small branches a second, with 384 MiB. Three alternating pairs on one VM; the second kills the node right after the last delete.

| | p99 before, ms | p99 beside the delete, ms | Cold scan past the rows, s |
|---|---|---|---|
| Before | 16, 6, 4 | 2,000, 968, 886 | 2.4, 1.7, 1.6 |
| Sweeps, this throttle, and read-ahead in scans | 8, 5, 7 | 21, 8, 15 | 0.41, 0.35, 0.29 |

The three changes were not measured apart. On a small volume, the first version let consecutive passes fill it before a checkpoint had removed their victims (`516b864`).

## Correctness

Fifteen planted bugs aim at marks, the swap, tombstones and lists. Four of an original sixteen survived 10,000 schedules, all in lists, because few schedules had enough tombstones to write one.
With `always_writes_live_lists` in half of the stores the simulation catches three of them. The fourth, a rebuild that prefers the older of two lists, has only a unit test, and its patch was removed: the older
list is dead no later than any tombstone that the newer one frees. The bugs were run as switches in one build, not one patch at a time.

778,000 schedules showed no lost or revived row. They did report 68 other violations: 60 index repairs that did not end, two checkpoints rejected after index damage (seeds 1260091 and 3370039 at `4d349d0`),
five mirrored stores that needed an operator, and one empty page of a `read_committed` scan. A review found what they missed (`a0b6de7`): a swap that was repeated after a failed read reverted writes to the rows that its first attempt had moved.

## Three sizes

One run each on one VM, 256 branches in flight. Reads, CPU and WA are for a branch, over the last 100 to 240 s. The 24 GB disk held no 20 GB store.

| Data; memory; duration | Branches/s before; while cleaning | Reads | Read KB | CPU, µs | Of it the cleaner | WA | Log over live data | Resident less cache, MiB |
|---|---|---|---|---|---|---|---|---|
| 2 GB; 256 MiB; 150 s | 27,800; 25,600 | 3.1 | 20 | 185 | 19 | 2.7 | 1.56 | 100 |
| 8 GB; 1 GiB; 420 s | 33,400; 27,300 | 2.7 | 16 | 184 | 18 | 2.9 | 1.47 | 124 |
| 14 GB; 1,780 MiB; 620 s | 25,600; 28,600 | 2.6 | 15 | 175 | 17 | 3.1 | 1.45 | 165 |

The drift of the VM is as large as the cleaner's effect on these rates. A profile at 8 GB gives the cleaner 13% of the node's CPU, and requests 80%. System calls take 51%, starting page reads 18%, and reclaim under the
memory limit 8%. At 28,000 branches/s the disk serves 74,000 reads a second, which is its idle bound of 70,000 to 79,000. Cleaning raises the reads for a branch from 2.3 to 2.7, so at that bound it costs about 15%, and the
target of 90% is missed. WA has a floor near 2.9 for a log of 1.45 times live data: 1.23 for the log, by estimate 1.35 for greedy cleaning, and 0.3 for the index. The 2 GB store's log includes eleven segments of fixed overhead.

**Extrapolation to 2 TB, with 66 GB of memory and a 16 GB cache.** That ratio is 30, not 8. One sweep then marks 130 million rows and reads a 140 GB index, in about 10 minutes at the rate above. At 22,500 branches/s it is due every
25 minutes, and costs 4 KB of sequential reads and at most 17 µs of one thread for each branch. The log grows by 1% of live data meanwhile. Copying and WA do not depend on the size. But the index no longer fits in memory, so a
branch's own reads should rise from 2.7 to between 4 and 6, and this disk would bound the node at 12,000 to 18,000 branches/s.

## Thirty minutes, latency and restarts

One run of 30 minutes with 8 GB, at `573f28a`, offered 22,500 branches/s, of which 1% roll back. The log turned over about ten times, in 76 sweeps and with 93,000 lookups. It committed 22,090 a second, and 14,585 in
its worst second; the audit passed. The log stayed within 1.50 times live data at each sample of two minutes, WA was 3.0, and the node had at most 401 MiB resident. That rate is this VM's limit, so the generator queued
whenever the VM slowed: p50 was 93 ms, p99 18 s, and 0.7% of the bookings failed.

At 15,750 branches/s, the median second's p99 was 7.7 ms before cleaning and 11 ms during 165 s of it, when two seconds exceeded 25 ms. Two runs on the VMs with steal time could not hold that rate.

That run then had three SIGKILLs, each followed by an eviction of the store's pages; a real power loss was not measured. The node served after 143, 131 and 122 ms, and the audit passed. But p99 was normal only after
10 s, 7 s, and more than 14 s, against a target of 3 s. About 25,000 bookings had queued by the time the caches were warm, and the node then exceeded the offered rate by 6,000 a second at best. This was not profiled.
