# Refilling a member under load

## Problem

A catch-up pinned one snapshot, sent it as six streams of 4 MiB chunks, and then sent the log since that snapshot and the cleaner's output. The commits' p99 rose several times. On a slow disk, the pin kept every cleaned segment on the leader, and the member received rows that had long been overwritten.

## Decision

- **Pre-copy.** While a member that [the store can spare](slow-follower.md) lacks more than four segments, each round stages the full segments that the log lists, sealed and new ones first. It pins nothing, and skips a segment that is no longer listed after a read. A pinned round then sends the rest and the index. If the member writes D bytes a second and the store's files grow by R, the backlog falls by at least D − R.
- **A round that gains nothing is followed by a pinned one,** because a member that cannot follow the cleaner may still follow the log.
- **Pacing.** A token bucket allows 128 MiB/s plus four times the log's write rate. That doubles after each round that has not halved the backlog, so only the member's own speed can prevent convergence. A chunk takes all tokens, from 256 KiB to 4 MiB, so a distant member still gets large ones.

| Alternative, not built | Reason |
|---|---|
| Adapt the rate to the commits' p99 | That varies twofold between seconds without any refill |
| Pause after each chunk for a multiple of its duration | A slow member would never converge |
| Stop the cleaner | The leader's volume fills during a copy of hours |

## Measurements

Three members on 4 GiB ext4 loop devices hold 1.1 GB of rows, which 4,000 commits/s overwrite uniformly in an open loop. After 40 s one restarts empty. The builds are optimized, without LTO. Sync latency was not measured. The runs are short, so the figures rank the options.

On an idle AMD EPYC with 32 cores, ccc869df and 50329bdc ran alternately, with both rows at once on separate cores. A ratio compares the medians of the per-second p99, during and before the refill.

| Loop devices | Ratio before | Ratio now | Refill before | Refill now |
|---|---|---|---|---|
| On one disk, p99 about 10 ms | 9.5, 2.5, 2.8 | 1.24, 1.34, 1.26 | 1.9 to 2.7 s | 8.4 to 8.6 s |
| In memory, p99 about 5 ms | 1.97, 1.46, 2.00 | 1.31, 1.53, 1.17 | 1.5 to 2.5 s | 7.6 to 7.8 s |

The target is 1.5, and one run of six missed it. Nothing was refused. The cost is a refill that takes four times as long on fast disks; extrapolated, 2 TB take 2.5 hours at this load.

With the member limited to 70 MB/s, in memory on a busy machine:

| Version | A current follower wrote | Refill | Written | Retained on the leader |
|---|---|---|---|---|
| 24cc62ff, one run | 61 MB/s | 106 s | 7.4 GB | 1,101 MB |
| efb8d91d, one run | 94 MB/s | 64 s | 4.6 GB | 259 MB |

Why a current follower wrote more in the later build was not established; other changes lie between the two. A third run restarted both other members during such a refill. Commits paused for at most 0.7 s, but the refill had not ended after 70 s. At 100 MB/s it ended after 29 s.

The pre-copy alone was measured in the simulation, where the pacing never limits. In `a_refill_ends_on_a_disk_that_is_little_faster_than_the_load_and_retains_few_segments`, the leader retains 3% of its log's size with it, and 83% without. At 1.1, 1.3 and 2 times a current follower's rate, the refill sends 3.8, 2.2 and 1.4 times the log.

## Limits

- The index is sent under the pin. If that expires and the cleaner removes a needed segment, the catch-up starts again, and keeps its staged files.
- Reads alone cause no pacing, and a refill's reads pass through the leader's page cache.

The commit "Keep the script that measures a refill under load" has the script.
