# Why forty nodes on one disk are slower than the roofline program

## Problem

At 30,000 bookings/s xalog had p50 11 ms and p99 20 ms, and the roofline program 6 to 7 and 8 to 11. Even the coordinator's sync, which has no
database work, took three times as long. [measurements-0.1.0.md](measurements-0.1.0.md#many-nodes-on-one-machine) has the release's figures, and
[log-writes.md](log-writes.md) the earlier choices.

The tools and every variant are in `8d8d91d`; `520a58b` removed them. A preloaded library replaces `fdatasync` and holds the switches. One long run
changes the variant every second and repeats the list three times, so the variants alternate, but each figure is one second. Cleaning starts during such a run, so
later rounds are slower. The machine is an isolated 32-core AMD EPYC VM with ext4 without a journal, where an append and sync took 260 to 360 µs.
**Each table is from another VM**, and the roofline's own p50 ranged from 8.7 to 10.4 ms on those, so compare within a table only.

## Result

`311fc1d` with the switches off against `b74b101`, three alternating runs, the first on a busy host. The second commit also has changes to the coordinator, the cleaner and thread priorities.

| | Before | After |
|---|---|---|
| 30,000 bookings/s for 17 s: p50, ms | 18.3, 12.2, 11.6 | 17.5, 12.1, 10.9 |
| p99, ms | 60, 23, 26 | 44, 26, 23 |
| Saturation for 14 s, bookings/s | 107,443, 144,959, 135,018 | 138,675, 157,145, 147,724 |

Saturation gained in each pair. **The latency did not change by more than the noise.** Those runs end before cleaning starts, so they do not test the reuse below, but they do not confirm the gain
from the idle interrupt CPU either.

## What the device does

`perf record` on the block and ext4 tracepoints, 0.6 to 0.8 s each:

| Per second | Roofline program | xalog, cleaning, 2.5 ms sync interval |
|---|---|---|
| Log syncs | 27,200 | 15,100 |
| Inode writes in those syncs | 2,500, or 9% | 7,400, or 49% |
| Background syncs; their metadata writes | 0 | 770; 1,100 |
| Background writes above 100 KB | 0 | 270, with 174 MB |
| Discards | 0 | 110, with 64 MB |
| Share of time in which the device answers nothing for over 400 µs | 1% | 13% |
| Share of the interrupt CPU that completes requests | 72% | 57% |
| Mean sync | 1.5 ms | 1.9 ms on a node, 1.7 ms on a coordinator |

The coordinator's sync is therefore not slower than a node's. Its stage is one and a half syncs, because a decision first waits for the running one. The factor
of three came from comparing a saturated disk with one that the roofline's sync interval had left half idle. In xalog the same interval leaves it saturated, for three reasons:

1. **Inode writes.** A write changes the modification time once in 4 ms, and `fdatasync` then writes the inode's block: a third round trip. The roofline's files were created
   one after another, so sixteen shared a block, and one write served them all. A longer cycle also makes the write more likely, which lengthens the cycle. On a loop device
   a sync wrote 2.0 blocks without a journal, **also with `lazytime`**, and 1.0 with a journal.
2. **Background writes and discards.** The host serves one request at a time. Overwriting 4 MiB took 1.2 ms, writing it to new blocks 2.4 ms, and deleting it 0.7 ms more.
   In two seconds in which no node took a checkpoint, p50 was 9.6 to 9.7 ms and p99 15 to 18, against 11 to 14 and 22 to 31 in the same rounds.
3. **CPU time between syncs.** A node's thread computes for about 0.5 ms in each cycle, and this kernel packs runnable threads on few CPUs: the nodes' request threads ran for
   7 core-seconds a second and waited in run queues for 3, with half of the CPUs idle.

The roofline program now has a flag for each, and with all of them it has xalog's latency; the docs have that table. The guess from the trace was that the inode writes
were the main cause. In the two quiet runs they add only 0.2 to 0.5 ms to its p50. The nodes' CPU time adds 0.5 to 1.2 ms, and the generator's CPU time with the zero fill 4 to 6 ms. Those two were not measured apart.

## Skipping the inode write: not kept

`sync_file_range` writes the data, and `fdatasync` on the root directory, whose inode is clean, flushes the device.

| | p50, ms | p99, ms |
|---|---|---|
| `fdatasync` (no LTO) | 12.5, 16.1, 15.1 | 24, 32, 27 |
| Without the inode write | 11.1, 10.4, 11.8 | 22, 19, 21 |
| `fdatasync`, sync intervals of 2.5 ms on nodes and 0.8 ms on coordinators (another VM) | 10.2, 13.5, 12.4 | 16, 24, 21 |
| The same without the inode write | 9.5, 9.6, 9.3 | 17, 17, 16 |
| That, with each thread pinned | 8.9, 9.0, 8.7 | 16, 16, 19 |

It is the largest gain found, about a quarter, and it still misses 10 ms. It is durable only because of how ext4 happens to implement `fdatasync`, and only while every overwritten block
is allocated and initialized, which a sparse copy of a store breaks. A file system with a journal has no inode write to skip. So it would put a promise at risk for one unusual configuration.

## Reusing victims for the cleaner's output: kept

Only three removed files were kept, and only for head segments. The cleaner created new files while most victims were deleted. Now a busy log keeps six seconds of writes, and
the cleaner takes what exceeds half of that (`7e16303`). Head segments come first, because they also save the zero fill.

| Three seconds in each of three rounds | p50, ms | p99, ms |
|---|---|---|
| Before | 12.7, 13.0, 15.2 | 23, 53, 52 |
| Reuse | 13.3, 11.1, 12.7 | 25, 20, 23 |

The first round had little cleaning. At saturation, one run each and together with the longer checkpoint delay below, discards fell from 215 to 278 MB/s to 10 to 126, and
throughput rose from 110,000 to 121,000 bookings/s.

A first version kept a file that was too long ever to become a head segment, and kept the larger pool on an idle log. A test of the space after deletes found the first.

## Leaving the interrupt CPU idle: the default of `xalog bench`

| | All CPUs | Without CPU 31 |
|---|---|---|
| p50, ms | 14.0, 13.5, 12.8 | 10.9, 12.0, 12.3 |
| p99, ms | 28, 22, 22 | 20, 19, 21 |
| p50 on another VM, no LTO | 12.1, 15.6, 17.4 | 12.5, 16.1, 15.1 |
| Saturation, thousands of bookings/s | 120, 111, 75 | 132, 115, 88 |

A node does not do this by itself: which CPUs it may use is the operator's decision.

## Tried without a gain

| Idea | Result |
|---|---|
| Checkpoints for removals after 3 s instead of 1 s (`028c771`, removed in `33b1d3d`) | Two quiet seconds, and then the cleaner works in a burst: p50 12.4 to 15.4 ms in its seconds, against 10.6 to 14.3. It was kept at first, on runs that also had the reuse. |
| Sync intervals of 2 to 4 ms, with 0.7 to 1 ms on the coordinators | p50 10.2, 13.5, 12.4 against 10.9, 12.0, 12.3. The flag stays off. |
| Sleeping 200 µs on a timer while the data is written, so that its completion wakes nobody | p50 13.2, 12.1, 15.9 against 11.1, 12.4, 13.3 |
| Zero fill without a sync for each piece | 11.1, 12.4, 13.3 against 11.1, 10.4, 11.8 |
| No discards at all, by keeping deleted files open | 11.1, 14.0, 14.1 against 11.2, 13.8, 17.3 |
| Each thread pinned to a CPU | p50 5 to 15% lower, but p99 up to 82 ms when it shared that CPU with background work |
| Nodes on 16 CPUs; short time slices with idle-priority background threads; `SCHED_BATCH` | Equal or worse |
| Idle-priority threads that keep the CPUs from halting | 13.0, 25.2, 16.1 against 9.4, 12.9, 10.9 |

## Saturation

The guess was that bytes were the limit, since half of them were zero fill or cleaner output. One run of 24 to 28 s each:

| Thousands of bookings/s | Seconds 2 to 6 | Later | Mean |
|---|---|---|---|
| Before (a busy host) | 111 to 122 | 91 to 123 | 110 |
| Reuse, and the longer checkpoint delay | 123 to 139 | 98 to 149, and 63 in the last two seconds | 121 |
| The same without zero fill | 134 to 164 | 60 to 153 | 115 |
| The same with 128 MiB more dead data before cleaning | 141 to 164 | 150 to 171 until second 13, then 3 to 152 | 105 |

Without fill and cleaning the fleet reaches 170,000. But each of the faster runs slowed down once its files held about 15 GB, by estimate. The device then took few, large requests
while the CPUs were idle, so the limit seems to be the host's cache; that could not be observed from inside. Using more disk space gets there sooner, so neither variant was kept. Time slices, nice
values and pinning changed nothing here.

## One client

A trace shows no system call to remove: one read, one write and one sync for each step, and no other thread. The excess is user time on a CPU that has just been halted. Executing a branch takes
about 30 µs on a busy node and 130 to 150 µs in that trace, which is from a shared machine and a build without LTO.

| Idea | p50, ms |
|---|---|
| Polling the sockets for 500 µs before sleeping: neither side, the node, both (no LTO, two runs) | 1.22, 1.38; 1.48, 1.57; 1.01, 1.19 |
| The node and the client on one CPU | 1.18, 1.47 |
| Folios of 16 KiB instead of 64 | 1.38, 1.25 |
| Idle-priority threads that keep both CPUs from halting, on a busy host (one run) | 0.89 against 2.21; the roofline 1.18 against 1.19 |
| The same on a quiet host | 0.94 against 0.83; the roofline 0.79 against 0.66 |

Identical runs gave 0.69 and 1.08 ms, so only the busy host's difference is larger than the noise. Polling would cost a core on every lightly loaded node, and was not built into it.

## Polling for the write

Each completion wakes its thread from the one interrupt CPU. `--sync-poll-interval` (`60cb298`) starts the write, and polls for its end on a timer of the thread's own CPU. Local clusters of 16 or more nodes use 150 µs.
Each cell has p50 / p99 in ms at 30,000 bookings/s, for separate runs on a shared 32-core AMD EPYC VM. Node CPU rises by 12 to 40%.

| | Without | With |
|---|---|---|
| The roofline program | 8.2 / 12.4, 7.9 / 11.4, 9.9 / 15.3 | 6.8 / 9.5, 5.2 / 7.5, 6.8 / 9.6 |
| One-shot, four coordinators | 9.7 / 20.5 | 7.9 / 16.5 |
| One-shot, six | 13.4 / 23.4, 12.3 / 20.1, 11.8 / 18.8 | 10.4 / 26.0, 10.2 / 23.9, 13.1 / 32.4 |
| Interactive | 15.9 / 32, 20.2 / 39, 20.9 / 45, 22 / 55 | 10.8 / 20, 18 / 36, 17.9 / 35, 20.5 / 41 |

No zero fill, other fill sizes, writes through `mmap`, fewer CPUs, and 2, 3 or 12 coordinators gained nothing.

Those runs suggested that polling raises the one-shot p99 with six coordinators. So the settings were switched at random every 100 ms within one run of
`fleet.toml`, 48 s at 30,000 bookings/s, on a shared 32-core AMD EPYC VM:

| Setting | p50 of the median interval, ms | p99 of the median interval | p99 of the 90th percentile interval |
|---|---|---|---|
| **150 µs, up to 16 polls** | 10.3 | 17.3 | 32.8 |
| No polling | 12.9 | 21.1 | 32.4 |
| Up to 5 polls | 10.5 | 18.4 | 32.6 |
| 300 µs | 11.1 | 20.2 | 31.6 |
| 150 µs with a sync interval of 2 ms | 11.0 | 19.7 | 34.6 |
| 150 µs with almost no zero fill in that interval | 9.9 | 17.2 | 31.4 |

The default stays. No setting changes the slow intervals, which decide a whole run's p99. They are more frequent once cleaning has begun and when the VM waits for its host; the two were not separated.
The machine then makes 25,000 syncs and 190,000 context switches a second, with its cores 60% busy.
