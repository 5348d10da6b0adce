# The CPU time of background work

## Problem

At saturation a branch took 30 µs, of which the cleaner took 7.5, compaction 2.5 and the checkpoint's flush 1.4. Index lookups and the swap were 60% of the cleaner's share.
[hot-path.md](hot-path.md#the-request-threads-again) has the request threads.

## Result

`single-node.toml` at 130,000 branches/s for 8 s, after a warm-up of 10 s. Three alternating runs with thin LTO, on a shared 32-core AMD EPYC VM where an append and sync took 0.21 to 0.31 ms.
The times are µs a branch, from each thread's `schedstat`.

| Build | Cleaner | Compaction | Checkpoints | Sum |
|---|---|---|---|---|
| Before | 5.9, 6.2, 6.3 | 1.6, 1.9, 1.8 | 1.3, 1.4, 1.5 | 8.8, 9.5, 9.6 |
| Segment histories and the batched swap | 2.6, 2.7, 2.4 | 1.9, 1.7, 1.6 | 1.4, 1.5, 1.3 | 5.9, 5.9, 5.3 |
| Also the new merge and sort, and 256 index shards | 2.6, 2.4, 2.3 | 1.2, 1.1, 1.0 | 1.6, 1.6, 1.6 | 5.3, 5.1, 4.8 |

The flush did not gain. Its sort reads each key less often, but it now collects its keys from eight times as many shards; the two were not measured apart.

## The changes

| Change | Commit | Why |
|---|---|---|
| A history of commits and overwrites for each segment | `651912e` | The earlier list of dead values saved lookups only for the dead. With the commits too, a survivor needs none either |
| The swap takes a shard's lock once for up to 16 rows | `651912e` | One cache miss on the lock instead of one a row |
| A merge keeps entries encoded, and picks the next key with a loser tree | `ab8fe04`, `f85b467` | The heap's comparisons led its profile. Ascending keys come from one run for thousands of entries, and skip the tree |
| The flush's sort skips the bytes that all keys share | `ab8fe04` | It reads each key three times instead of six |
| Rows are decoded and encoded without copies of their keys | `d0e7e57` | A prepare record took four allocations, and each survivor's key three more copies |
| Locking all shards spins for each | `9e50012` | A background thread that yields while it holds some shards stops every request. Acquiring them took 13 ms in 8 s instead of 89 |
| Large files are freed 2 MiB at a time | `d567f3c` | With `discard`, deleting 48 MiB delayed a log sync by 10 to 13 ms. In steps, the longest sync takes 1.5 ms |

Only the groups in the first table were timed against each other. A further rewrite of the flush's sort was started and not finished, and has no figure.

A simulation run for this work found an older bug in the dates of copied tombstones; see [bugs.md](bugs.md).

## Single profiles

One profile each, at saturation on a busy host, in µs a branch.

| Change | Before | After |
|---|---|---|
| Histories: the cleaner's lookups | 2.8 | 0.3 |
| The batched swap | 1.5 | 0.8 |
| Keys without copies: decoding the victim's records | 0.33 | 0.28 |
| Comparing released ranges inline | 0.07 | 0.07 |

Skipping the loser tree gained little in a single-threaded benchmark of the index: compaction took 0.93 and 0.74 µs a branch, against 0.92 and 0.83.

## The step size of a deletion

The longest sync of 256 KiB beside the deletion of a 48 MiB file, four times each, on ext4 with `discard`. The median sync took 0.36 ms.

| Step | Whole file | 16 MiB | 4 MiB | **2 MiB** | 1 MiB |
|---|---|---|---|---|---|
| Longest sync, ms | 9.7 to 12.6 | 4.6 to 5.0 | 1.8 to 2.1 | 1.3 to 1.5 | 1.1 to 1.3 |

The directory is synced between the unlink and the first step. Otherwise a power loss could restore the name of a shortened file, such as a mirror's staged segment.

## What remains

This is not a roofline. In the last profiles, the kernel's reads, writes and syncs took about 1.5 µs a branch. The rest mostly waits for memory.

| Idea | Status |
|---|---|
| Write tables and outputs 1 MiB at a time, after `fallocate` | A script took 0.36 to 0.40 ns of CPU a byte against 0.63 to 0.86. Not built: an output can be recycled as a head segment, where [large folios](hot-path.md#the-fleet) slow small syncs |
| Wider merges | By calculation a third fewer rewritten entries, and half again as many runs for scans and cold reads. Not built |
| Write relocations as a run of their own | The row and value caches still need a visit for each key, and merges would have to wait for the pass. Not built |
| Keep more files for recycling | In one run, 8 of 69 head segments were zero-filled while 6 files were deleted. Not built: kept files count towards the throttle |
| The admission throttle as a cause of the tail | It never started in three traced runs of 16 to 17 s |
