# Restart under load

The replay was fast from the start. What followed it was not. The hardware and the release's figures are in
[measurements-0.1.0.md](measurements-0.1.0.md#storage-benchmarks). The load is open loop, at 22,500 branches/s.

## Goodput fell to zero after a restart

`many-files` restarted in 0.6 s and then committed almost nothing for 30 s. The guesses were work linear in the 41,000 segments, or
throttling for the cleaner or compaction. All were wrong: the node showed `throttles_total` 0 and 21,684 active branches, and all 64
blocking threads were in `pread`. Cold reads shared one FIFO queue, and a branch needs about five in sequence. At 2,000 reads a second
each turn took 10 s, so every branch advanced a little and timed out.

| Option | Result |
|---|---|
| Throttle all new branches while the queue is long | Not built: it delays cached requests behind cold ones. |
| A priority queue by request age | Not built: it needs its own queue of jobs, and still sheds nothing. |
| **A semaphore of 128 on a request's first cold read, with a 2 s timeout** | Chosen. Later reads and decisions bypass it. |

Before: 0 to 129 branches/s, on a busy 32-core machine. After: 2,000 to 4,000, on an 8-core one. The machines differ, so this shows the
collapse gone and not a ratio. With 6 and 14 GB on the loop device there were still 5 s windows of 0 to 200 branches/s; see below.

## The cache filled too slowly

With 400 MB, the node served 3,000 to 10,000 branches/s for the first 10 s after a power loss, and over 600,000 bookings failed in a run.
It then read the log sequentially once 1,000 reads had missed; [storm.md](storm.md) has the present trigger.

| Five crashes on each of three machines | Restart, ms | Failed bookings in a run |
|---|---|---|
| No warm-up, one generator thread | 112 to 278 | 778,000 to 996,000 |
| Warm-up at once, one generator thread | 142 to 559 | 160,000 to 465,000 |
| Warm-up at once, three generator threads (six machines) | 53 to 603 | 0 in five runs, 180,000 in one |
| **Warm-up after 0.5 s**, three generator threads | 131 to 339 | 0, 4,000 and 218,000 |

The immediate warm-up delayed the first requests, hence the 0.5 s. The second row also exposed a fault of the benchmark: one generator
thread is saturated at about 25,000 branches/s, so it never worked off a backlog. No warm-up with three threads was not run.

Reading only the newest 4 GiB of a 6 GB log gained nothing (184 to 8,171 branches/s with it, 205 to 4,880 without, one run each), so a
larger log is left alone.

## Read-ahead in the replay

Segments are opened without kernel read-ahead, so the device idled while the replay parsed. Sequential readers now hint 4 MiB ahead.

| | Without | With |
|---|---|---|
| Evicted cache, none prepared, 37 to 39 MiB, three runs | 46, 81, 58 ms | 37, 44, 55 ms |
| The same with 5,000 prepared | 80, 87, 72 ms | 64, 64, 73 ms |
| Loop device, 15 crashes | 105 to 203 ms for 15 to 48 MiB | 112 to 278 ms for 23 to 41 MiB |

That is about 15 ms on the disk itself, and nothing visible on the loop device. The second build also had smaller segments.

## A stall that looked like the disk

p99 without cleaning was 200 to 250 ms, and 14 ms with it. The spikes came at the same seconds of every run: all 32 shards of the row
cache grew together, each faulting in megabytes under its lock. Three runs each, on one machine at 22,500 branches/s:

| p99, ms | Huge pages | No huge pages |
|---|---|---|
| Shards grow together | 208, 212, 247 | 66, 61, 51 |
| **Growth is staggered** | 48, 57, 60 | 35, 57, 67 |

[memory.md](memory.md) has the later decision on huge pages.

## Restarts over 0.3 s, and the dips

Three of 15 restarts took 300 to 339 ms. The expected remedy was more frequent checkpoints. Timestamps at each step showed that the node was
ready after 115 to 198 ms, and that the cold read took up to 123 ms more. **The benchmark's loop device was the cause.** Without direct I/O it serves
one request at a time, so a read or a sync waited behind every queued read. The node then could not work off its backlog before the next crash, and
replayed more. The same queue made the dips. One VM, 400 MB, one run for each row:

| | Crashes | Ready, ms | Restart, ms | p99 is normal after |
|---|---|---|---|---|
| Buffered loop device | 6 | 115 to 198 | 176 to 270 | 9.9 s or more |
| With direct I/O, the same node | 6 | 99 to 151 | 111 to 176 | 1.8 to 3.2 s |
| And the node's changes below | 8 | 80 to 130 | 103 to 154 | 2.5 to 4.2 s |

At 6 GB every whole second after a restart then had 10,900 to 15,800 branches, where there had been 200 to 4,900. The benchmark also counted the fork of
its own process, 10 to 40 ms under load, as restart time. It now starts the node without one.

The node's changes were these, measured together: a background thread hints the whole tail to the kernel, where the device had idled at each segment boundary;
the checkpoint's locks are restored on another thread during the replay; and the client asks `Recover` for its largest pages. The replay is now bound by
one core, at 2 to 3 µs a branch.

## Restart beside stalled branches

Two runs had given 1.47 and 0.96 times the restart of a run with none. Each compared medians of five, taken minutes apart, and the same
configuration drifted from 58 to 82 ms. The two nodes now take turns. Branches in doubt do have a cost: for 5,000, about 4 ms to decode, 5 ms
for their locks and 10 ms to list.

| Medians of 15 to 18 crashes | None, ms | 5,000, ms | Ratio |
|---|---|---|---|
| Tail hinted before the checkpoint is decoded, 4 KiB rows | 45 | 57 | 1.28 |
| The same, ordinary rows | 159 | 198 | 1.25 |
| **Tail hinted after the index is open**, ordinary rows | 146 | 156 | 1.06 |

Starting the reads earlier was meant to hide the decoding. It gave them time to fill the disk's queue, and opening the index then took 28 ms instead of 6.
The last row also has the queue for each client of [cold-reads.md](cold-reads.md).

### Where the time went

The 75 GB scenario then gave 1.15 times, and the guess was the decoding and the locks. Timestamps in the node showed that **listing was the larger part.** A page of 5,000
took 3 to 5 ms with every branch shard locked. Three coordinators and the benchmark each asked for one, so they ran in turn, and every other request waited.

8-core VMs, 4 KiB rows. Each row includes those above it. The first two are from 1 GB of writes, and the others from 75 GB.

| Change | Crashes of each node | None, ms | 5,000, ms | Ratio (95% interval) |
|---|---|---|---|---|
| Branches are decoded on another thread while the index opens | 12 | 49 | 79 | 1.63 (1.08 to 1.94) |
| `Recover` locks one shard at a time, and builds its page unlocked | 15 | 59 | 69 | 1.16 (0.92 to 1.68) |
| It merges the shards' sorted runs | 40 | 72 | 89 | 1.25 |
| A stalled branch counts as 4 KiB of log towards the next checkpoint | 14 | 82 | 104 | 1.26 (1.05 to 1.43) |
| **The same from the first checkpoint cycle of a process** | 35 | 85 | 81 | 0.95 (0.87 to 1.16) |

- A restart varies by tens of milliseconds, so no ratio of 15 crashes, the 1.15 included, could tell 1.0 from 1.2. The scenario now reports an interval.
- A listing now takes about 2 ms, and holds a shard for microseconds. `169353f` also scanned small shards without ordering them. Consecutive XIDs share a shard, so
  that path rarely ran, and `3c89288` removes it.
- Work for each branch cannot reach zero, and 10% of this restart is 7 ms. So the checkpoint trigger, which goes by the cost of a restart, now counts the branches.
  The 4 KiB are the 18 ms of the third row at 1.1 ms for each MiB, rounded up. Ordinary rows replay more slowly, so beside them the restart should become shorter than with none.
  The interval never falls below half, nor below eight times the checkpoint's length, so 200,000 branches do not make their large checkpoints more frequent.
- The price was write amplification of 1.61 instead of 1.55, and 203 s for the 75 GB instead of 179. Without the change that pair was 210 and 197 s.
- The last two rows are rounds of one run, in which the binary was replaced. The fourth row replayed 23 MiB against 37, so its ratio is unexplained, except by its few crashes
  on a noisy host. Its first cycle after each start was a full one, which a second crash would have had to replay.
- In the last row the node answers after 65 ms instead of 77. The probes then take longer, probably because the cold read shares a connection with the listing,
  and so more often queues behind the load's backlog.

Not built: listing on a blocking thread, because pipelined listings would escape the budget for replies; and a connection for each probe, which would improve only the benchmark.

## Checkpoints and restart

A checkpoint briefly holds off appends, freezes the index's memtable and notes the log position. It waits until
that position is durable, flushes the memtable, and atomically replaces one file. The file names the index
tables and holds the in-doubt branches with their locks and record positions, the released ranges and the
utilization of each segment.

One is taken after 48 MiB of log or 24 MiB of memtable.
Each branch that stays in doubt across two checkpoints takes 4 KiB off the 48 MiB, down to 24 MiB, and as large a share off the timers, so that it does not lengthen a restart.

A restart lists the two directories, reads the checkpoint, replays the tail while it restores the locks, writes a marker,
and only then serves. It reads no old segment and no old prepare record, and needs no free space. A write record
names the segment of the value that it replaces, so the replay reads nothing from the index either.

If a mean of 32 reads then wait for the disk, a log of up to 4 GiB is read sequentially into the page cache. A request thread loads a missing page through
io_uring; where that is forbidden, or before Linux 5.19, the node logs a warning and uses threads, at a higher CPU cost.

A damaged table is repaired while the node serves. If the checkpoint is missing, damaged or outdated, a start rebuilds the index in one
parallel pass over the log, with an external sort in bounded memory. A checkpoint that is *newer* than the log shows that the
log has lost records, and the node refuses to start.
