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

## What still grows

- Each checkpoint costs every member about 0.4 s of CPU time (12 checkpoints in 20 s took 0.25 cores on the leader and 0.30 on each follower). The leader describes every file to each follower twice, and the follower lists its directory several times and writes that description to disk. A busy store has a checkpoint every 1 to 5 s.
- An incremental backup that copied 21 KiB took 5.6 s, against 18.5 s for the first.

## A failed measurement

Restarting the filled group with segments of 64 MiB, to measure it under load, let the cleaner merge the small ones: fewer than 400 were left a few minutes later. The costs under load must be measured at the small size, for each checkpoint.
