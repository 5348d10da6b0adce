# How the log is written

## Problem

Forty nodes on one disk had a p50 of 19 ms, although `fio` gave 44 writers a sync every 1.2 ms. One node at 100,000 branches/s, and one
client, want other things from the same code. [measurements-0.1.0.md](measurements-0.1.0.md#many-nodes-on-one-machine) has the release's figures, and
[threading.md](threading.md) the largest gain, which was not in the writes. [shared-disk.md](shared-disk.md) continues this entry.

All variants are in `eee80f3` (first in `3335914`), selected by the variables in `variants.rs`. `91f6f33` removed the losers.

The tables have three alternating runs on an isolated 32-core AMD EPYC VM (append and sync 180 to 320 µs, ext4 without a journal), built without LTO.
The host was busy during the first fleet run.

- **Fleet**: `fleet.toml` with 60,000 keys a node and Zipf 0.64, 30,000 bookings/s for 3 to 4 s. No segment is recycled that early.
- **One node**: `single-node.toml` with 200,000 keys, 8 cores, 448 clients, 3 s after a warm-up of 3 s.
- **One client**: the same with 1,000 keys, for 1.5 s.

## What a sync costs on this disk

The first guess was that the host serves 40 µs a sync. Single runs of `fio` with 8 KiB direct writes on a shared machine say otherwise:

| Writers | Operations/s |
|---|---|
| One thread at depth 44, no sync | 73,000 |
| 44 threads, no sync | 53,000 |
| One thread at depth 44, `O_DSYNC` | 41,000 |
| 44 threads on 4 CPUs, `fdatasync` | 34,000 |
| 44 threads, `fdatasync` | 23,000 |
| 44 threads, `O_DSYNC` by `pwrite`, by libaio, by io_uring | 20,000, 19,000, 23,000 |

The disk has one queue and one interrupt. That CPU spends over half of its time waking the threads, twice for each sync, at about 15 µs each.
The block layer already merges about 14 to 27 syncs into one flush. So the disk is a closed queue whose cycle grows with the number of logs in it,
whatever the rate of bookings.

Without a journal, `fdatasync` also writes the inode whenever the modification time has changed, which is every 4 ms. That is a third of the fleet's requests to the
device. Mounting with `lazytime` did not lower the latency (one run: p50 12.2 against 11.7 ms). Flushing through another, clean file skips the inode, but
is durable only on some file systems; [shared-disk.md](shared-disk.md) has its gain.

## Buffered, `O_DIRECT` or io_uring

The io_uring variant submits one direct `RWF_DSYNC` write for each batch, and waits for it on the same thread.

| | Buffered, `fdatasync` | `O_DIRECT`, `fdatasync` | io_uring |
|---|---|---|---|
| One node, branches/s | 97,752, 105,677, 103,599 | 72,165, 88,007, 77,072 | 82,965, 85,600, 74,010 |
| One node, CPU per branch, µs | 45, 45, 41 | 56, 52, 54 | 52, 51, 58 |
| One client, p50, ms | 0.92, 0.93, 0.92 | 0.88, 0.83, 0.94 | 0.98, 0.82, 1.08 |
| Fleet, p50, ms | 17.4, 13.6, 14.1 | 598, 868, 831 | 360, 659, 631 |

**Buffered writes stay.** Direct writes save a single client about 5%. But they leave nothing in the page cache, so values outside the node's own cache, and the
cleaner's victims, are read from the disk. In the fleet those reads of freshly loaded rows join the one queue, and a backlog builds up. A longer run would warm the cache
and was not made.

## Recycled, zero-filled, fallocated or appended segments

"Appended" is a sparse file, so that each batch allocates its blocks. The file's length does not change, so a real append costs at least as much.

| | Recycled, else zero-filled | Always zero-filled | Fallocated | Appended |
|---|---|---|---|---|
| One node, branches/s | 97,752, 105,677, 103,599 | 97,892, 99,413, 100,210 | 82,866, 86,676, 82,434 | 82,569, 83,306, 78,482 |
| One node, p99, ms | 9.3, 9.5, 9.3 | 9.8, 11.1, 10.4 | 11.6, 11.7, 11.9 | 11.8, 10.8, 13.4 |
| One node, MB/s written | 337 to 352 | 425 to 437 | 225 to 247 | 219 to 236 |
| One client, p50, ms | 0.92, 0.93, 0.92 | | 1.22, 1.17, 1.20 | 1.19, 1.10, 1.21 |
| Fleet, p50, ms | 17.4, 13.6, 14.1 | | 16.6, 14.4, 16.5 | 15.9, 14.6, 15.0 |
| Fleet, p99, ms | 51, 25, 27 | | 34, 25, 34 | 30, 31, 27 |

The last two columns also never recycle. **Recycling with zero fill stays.** It was expected to lose in the fleet, where the fill adds 130 MB/s to 240. It is about even there, and
20 to 30% better elsewhere.

## Pacing the zero fill

Equally loaded nodes reach the end of a segment together, and then wrote 160 MB at full speed. Now a fill takes two thirds of a segment's lifetime, in pieces of 256 KiB, and
stops pausing when the last spare segment is opened (`0b1b119`).

| Fleet | p50, ms | p99, ms |
|---|---|---|
| Unpaced | 14.5, 12.4, 14.1 | 40, 72, 86 |
| Paced | 17.4, 13.6, 14.1 | 51, 25, 27 |

For the same reason, `62dc39c` adds 25% of jitter to the timed checkpoints, and lowers the cleaner's least rate from 48 to 12 MB/s. Those two were not measured by themselves.

## Batching delay

With a minimum interval between one log's syncs, fewer logs are in the disk's queue, so each sync is shorter. A request waits for its turn in the node, where it can
still be joined by others. An interval that was not used allows one more sync at once, so a lone branch does not wait to commit.

| Fleet | p50, ms | p99, ms |
|---|---|---|
| No interval | 17.4, 13.6, 14.1 | 51, 25, 27 |
| 2 ms, on a timer | 17.0, 12.4, 12.4 | 46, 22, 23 |
| 2 ms, blocking the thread | 16.6, 12.2, 12.5 | 33, 25, 26 |
| 3 ms, blocking the thread | 15.4, 12.3, 12.5 | 32, 24, 23 |
| The roofline program, no interval | 7.2, 7.3, 7.3 | 11.5, 11.9, 17.7 |
| The roofline program, 2 ms | 6.7, 6.3, 6.4 | 9.5, 9.0, 9.3 |

**The timer stays, as `--sync-interval`, off by default.** It gains about 10% on a saturated disk, and can only lose on a disk that a node has to itself. Blocking is no better,
and delays reads. An interval that adapts to the sync latency was not built: a node cannot tell a shared disk from a slow one.

## Tried in the roofline program only

All are in `acfb0b7`. Three runs each, with direct writes and without hot keys; with a plain 2 ms interval p50 was 6.5 to 6.8 ms.

| Idea | p50, ms | Verdict |
|---|---|---|
| All nodes sync on the same tick of the clock, every 2 or 2.5 ms | 6.3 to 8.7 | A booking was meant to take two ticks. Waking 40 threads three times takes most of a tick, so it often takes three. |
| An interval of 0.8 ms for the decision logs too | 6.6 to 7.0 | No gain. |
| Each thread pinned to a CPU, no interval | 7.2 to 8.6 | No gain over 7.4 to 8.0. |
| All nodes on 4 CPUs, no interval | 5.7 to 6.6 | Wake-ups are cheaper, but real nodes need 9 cores. |
| Idle-priority threads that keep every CPU from halting, no interval | 8.3 to 12.4 | Worse. |

## Background writes beside a busy log

One node at 200,000 branches/s was neither CPU-bound nor near the disk's bandwidth. The guess was the seven decision logs on its disk, but moving them to memory gained nothing: 172,000 to 230,000 branches/s
with 1,100 to 1,500 clients, in single runs. A trace of the writer showed the real cost. `fio` syncs 256 KiB in 0.2 ms; the writer took 0.27 ms at p10, 0.62 on average and 1.3 at p90. In a block trace,
the slow syncs were those behind 1 MiB of the cleaner or 2 MiB of a merge.

The host's load moves this figure between 170,000 and 290,000, so separate runs could not compare the variants, and neither could a switch every second. Each table is **one run whose variant changed at random every 100 ms**, with
1,100 clients and thin link-time optimization. A cell has thousands of branches/s, with a standard error of 2.6 to 5, and the median interval's p99 in ms. The switches were not committed.

| Variant | First run | Second | Third |
|---|---|---|---|
| Writes of 1 to 2 MiB | 195; 9.0 | 186; 9.9 | 198; 9.0 |
| **Pieces of 128 KiB, each sent to the device without waiting** | 208; 7.9 | | 215; 8.3 |
| The same for the cleaner only | | | 204; 8.5 |
| Pieces of 128 KiB, each after the previous one is written | 213; 7.9 | 197; 8.8 | |
| That with 72 KiB; with 256 KiB | | 203; 8.3 and 190; 8.6 | |
| That with a sync every 4 MiB; with discards of 512 KiB; with zero fills of 256 KiB | 208; 8.0 | 197; 8.3 and 199; 8.7 | |
| The writer sends its own batch in pieces while it copies | 196; 9.1 | | |
| The writer under `SCHED_FIFO`; at nice -8 | 204; 8.6 and 201; 8.8 | | |
| The writer spins until its pages are written | 209; 8.4 | 210; 8.4, with waiting pieces | 214; 8.5, with pieces |

- **Waiting for each piece slows the cleaner,** and the throttle then held requests for up to 290 ms. Without waiting, the write overlaps the cleaner's own work.
- Spinning added nothing to the chosen variant, and costs CPU. The priorities need privileges.
- **The fleet loses:** its median p50 rose from 10.1 to 12.1 ms, because its disk is limited by the number of requests. So the pieces start at a log rate of 64 MiB/s, four times a saturated fleet node's.

## Segment sizes and recycling

Head segments are zero-filled or recycled, so that a sync has no blocks to allocate. With mirrors, a file is recycled only if that leaves almost none of a mirror's file unused. Three files of removed segments are kept for that, and a busy log with
small segments keeps up to six seconds of writes, at most 96 MiB. The cleaner's outputs reuse the surplus. Below about
40 MB/s of log, the zero fill is paced at 1.5 times the write rate. Segments start at 4 MiB, and
grow with the store and the write rate up to `--segment-size`. A record never spans segments; one that is
larger than a segment extends an empty one, and the next manifest lists the new length.
