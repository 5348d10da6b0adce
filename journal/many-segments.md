# Costs that grow with the segment count

A store of 3 TB has about 70,000 segments. To get that many, a group of three on tmpfs was filled with rows of 15,000 bytes at `--segment-size 16KiB`. The figures are single runs of builds without LTO on a busy 32-core AMD EPYC VM, unless stated.

## An idle leader

It took 0.415 cores, and each follower 0.09. `SpaceReport::estimate_space` was 84% of the leader's time: it looked up every segment of the manifest in the follower's list, and the reverse, on each tick of the monitor. Each follower also sent its whole list every second, and listed its log directory to measure its index tables.

| Option | Result |
|---|---|
| A persistent map (`imbl`), whose diff skips shared nodes | Not built. A list from the network shares no nodes with the leader's. That diff also dropped differences until September 2026, and the manifest decides which files are deleted |
| Larger segments in larger stores | Not built. The reserve and a cleaning pass grow with the largest segment |
| A copy-on-write list with cached aggregates, a cached comparison, and a digest in place of an unchanged list | Chosen: 0.029 cores on the leader, and 0.02 on a follower |

What remains on an idle leader is the cleaner's plan, every 10 s, and the scrub. The 0.029 cores were measured just after a restart. Directly after a fill, a later build took 0.077 cores at 49,549 segments and 0.094 at 40,909, which misses the goal of 0.05. Wake-ups of the scrub and of unnamed threads led that profile, and three minutes later the same leader took 0.026 cores. The scrub's cost for each file is probably exaggerated by segments this small.

## Failover

After `kill -9` of the leader, a `put` succeeded again in 0.55, 0.58 and 0.55 s, as in a small store. Starting all three members took 0.86 s.

## Checkpoints

Each checkpoint cost every member about 0.4 s of CPU time, and a busy store has one every 1 to 5 s. The leader described every file to each follower twice. The follower built maps of their names, listed its log directory twice, and wrote the description to disk.

| Option | Verdict |
|---|---|
| Whole lists, with numbers in place of names | Not built. `Snapshot` is also the encoding of `log/install` and of archives |
| A delta that the follower applies to its copy of the last list | Not built. Everything after that would still handle 70,000 names |
| **A snapshot whose `files` omit what this process has installed in this epoch** | Chosen. Its manifest stays whole, so the installation and its recovery are unchanged |

The safety argument has three parts:

- A leader reuses no segment's name within its epoch. It omits only segments of the snapshot that the same session has just installed, and an `Install` names the follower's process. Any failure makes the next snapshot whole.
- The follower checks that it has each omitted segment, and that its log covers the snapshot's.
- Repairs and discards need every entry. A follower with damage or too little space answers `Incomplete`, and gets the whole list at once.

The follower also remembers the files that it has staged instead of listing the directory, space reports are packed, and the cleaner's plan merges its two maps instead of looking each segment up. These were not measured apart. The profile showed one more fault: each `xalog status` and each scrape listed the log directory, for `xalog_history_bytes`.

CPU time for one `put` and one `xalog checkpoint`, which asks for the status twice, less the idle time; means of 10 at a load average of 40 to 80:

| | Leader, ms | Follower, ms |
|---|---|---|
| Before | 660 | 520 |
| Incremental snapshots | 510 | 100 |
| And no listing for the status | 250 | 80 |

## The scrub

It slept for 1 ms after each segment of 16 KiB, so its cost was that of 1,000 wake-ups and opens a second. A file now counts as at least 256 KiB. Segments of the usual size are scrubbed as before.

## Incremental backups

One that copied about 20 KiB took 5.5, 5.6 and 6.2 s. It tried six times to open a staged copy of each file. With a listing instead it takes 3.5, 3.8 and 3.9 s. The rest grows with the bytes, by design: each run reads the whole backup from its device, because nothing else scrubs it. Checking only a part in each run would end that promise, and was not built.

Twelve threads for that check instead of four gained nothing. With 50,400 segments and the backup on tmpfs, on a busy machine, alternating runs took 1.9, 2.0 and 2.0 s instead of 2.0, 1.8 and 1.9, with more CPU time.

## What still grows

The target of no cost that grows is missed for checkpoints. The checkpoint has each segment's live bytes, and 48 MiB of scattered updates change most of them, so no delta would shrink it. Its 1.4 MB and the manifest's 0.4 MB are written whole on every member, and the standby decodes the checkpoint. Of the leader's 250 ms, about 75 are the cleaner's three plans after each checkpoint and 50 the checkpoint itself, both at a low priority. Waking only one of the cleaner's threads [was tried](#one-plan-after-a-checkpoint).

A new leader's first snapshot to each follower is whole, and reads one header of each segment. Commits do not wait for it, unless the follower needs a catch-up. That was measured only on tmpfs.

## A failed measurement

Restarting the filled group with segments of 64 MiB, to measure it under load, let the cleaner merge the small ones: fewer than 400 were left a few minutes later. The costs under load must be measured at the small size, for each checkpoint.

## One plan after a checkpoint

A checkpoint wakes both of the cleaner's workers and leaves a permit, which makes three plans. `7e8a55f2` wakes one. With 50,140 segments, in three alternating runs of 10 checkpoints on a busy machine:

| | Leader, ms of CPU time for a checkpoint | Follower |
|---|---|---|
| **Both workers** | 98, 83, 99 | 29 to 38 |
| One | 72, 74, 84 | 30 to 42 |

`9cb25a3d` removes it. The other schedule made two deterministic tests fail, one of them with a full volume that refused deletes for good. That is [a known bug](bugs/k28-another-process-takes-the-reserve.md), which the present schedule shows too, in 1 of 64 seeds with `XALOG_SEED_FACTOR=8`. But 20 ms at a low priority are not worth the risk of making it more frequent.

## The idle leader again

The stress scenario fills a group on tmpfs for at most 160 s, and passes if the idle leader takes less than 0.05 cores, or at most twice what it took at 100 segments. It ends with an error instead of a pass below 35,000 segments, and the fill has one branch in flight. That is probably why an earlier run on an overloaded machine had no verdict; its output was not kept. On six reserved cores, `0c0c2340` **passed** in one run, with 0.040 cores at 49,918 segments and 0.030 at 98.

| Target: no growth in | Result | Roofline | Attempts | What bounds it |
|---|---|---|---|---|
| An idle leader | Met: 0.040 cores against 0.030 | 0.02 | [Above](#an-idle-leader) | A plan every 10 s |
| A failover | Met: 0.55 to 0.58 s | A small store's | | |
| A checkpoint | **Missed**: 83 to 99 ms on the leader at 50,000 segments | A few ms, to encode and write about 1.3 MB | Incremental snapshots; no listings; one plan | The table is copied, encoded and ranked whole. No function has more than 7% of the profile |
| An incremental backup | **Missed**: 1.8 to 2.0 s at 50,000 segments | Reading the whole backup once | [A listing in place of opens; more threads](#incremental-backups) | Each run verifies the whole backup, by design |
