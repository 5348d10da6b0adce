# Reads that miss the cache

`larger-than-memory.toml` reached 45 to 52% of the disk's random reads. The guesses were too few blocking threads, and the log's syncs in the
disk's queue. Both were wrong. At 26,000 reads a second the device answered in 67 µs and the machine was 55% idle, but the benchmark's two
connections kept two request threads fully busy. A profile showed why a miss cost them so much:

- **`RWF_NOWAIT` is not free of I/O.** The measured kernel starts the device read before it returns `EAGAIN`: page allocation, reclaim under the
  memory limit, and a device notification, which is a VM exit. That took about 35 µs, and it happened before admission.
- **Waking a blocking thread** took about as long again.

All figures are from 8-core AMD EPYC VMs with syncs of 0.3 to 0.8 ms, 40 million rows and a 2 GiB limit; the load generator shares the cores.
They are single runs of 12 s, one after another on one machine, whose idle disk did 75,000 to 78,000 reads a second at depth 64. The same
configuration varied by 25% within minutes, so only the large differences count.

| | Connections | Reads/s | Branches/s | Node CPU per branch, µs |
|---|---|---|---|---|
| 64 blocking threads | 2 | 26,300 | 13,400 | 206 |
| io_uring | 2 | 26,400 | 12,100 | 182 |
| 64 blocking threads | 6 | 33,700 | 16,900 | 260 |
| **io_uring** | 6 | 53,100 | 24,300 | 182 |
| The same without the `cachestat` probe | 6 | 56,000 | 25,100 | 178 |
| The same with inline syncs | 6 | 59,500 | 26,500 | 167 |

Neither more connections nor io_uring gained much alone. With threads, the machine made 166,000 context switches a second; with io_uring, 39,000.

## The design

A read is a closure over the index and the log, so making it asynchronous all the way down would have meant a second copy of every lookup.
Instead the file remembers the range that a cached read missed. The request loads that range into the page cache through its thread's ring, and
runs the closure again. Blocking threads remain for unopened files, large values, reads that miss more than twice, and systems without io_uring.

The probe and the suspension of inline syncs gain no throughput, as the table shows. They stay because both can block a request thread, and with it
cached reads: a submission while the device's queue is full, and a sync behind 128 reads. The probe was later [measured and removed](removals.md).

| Not built | Why not |
|---|---|
| Only `O_DIRECT` reads | The node would need its own cache for all of memory. [Some reads](#bypassing-a-full-page-cache) are direct now. |
| Repeat the cached read on a timer | It relies on `RWF_NOWAIT` starting the read, and adds a millisecond to each. |
| One thread with one ring | At about 18 µs a submission it would stop near 55,000 reads a second. |

## What it broke

With up to four loads for a read, the first read after a restart took up to 219 ms instead of 14 to 45. It needs a root, a partition, a block and
a value, and each load queued again behind the other clients' backlog. A queue for each client left 20 to 135 ms. With two loads at most, and
the admission held until the read ends, it took 14 to 53 ms; threads alone took 10 to 74 ms on the same machine. In 21 later restarts it took 10 to 136 ms, so the
tail is shorter but not gone.

## What is left

On a disk capped at 4,000 operations a second the node reaches 95% of the bound, and on the uncapped one 59 to 70%. There no single resource is
saturated. The eight cores are 70 to 75% busy. A branch costs 150 to 230 µs, depending on the host, and no function takes more than a
few percent of that; the kernel's share is about half. The disk also takes 80 to 100 MB/s of writes and 2,500 flushes a second, which the bound does not count.
Moving the generator to another VM gained nothing (43,000 reads a second), perhaps because the tunnel between VMs uses the cores that the generator freed.

## Bypassing a full page cache

One connection still committed only 5,500 to 11,000 branches/s, against a target of 25,000. Its thread spent 42% of its time in `RWF_NOWAIT`. Docker and containerd also deny io_uring (moby/moby#46762), but permit `io_submit`.

| Option | Verdict |
|---|---|
| Every miss straight to io_uring | Not built: it fails in containers, and still pays for each page's allocation and eviction |
| Loader threads that take batches | Not built: the same work, and two wake-ups for a lone read |
| **`cachestat` as the probe, and `O_DIRECT` through `io_submit` once the cache is full** | Chosen. One miss in 32 still enters the cache, so hot pages do, and a store that fits in memory warms up as before |

The repeated lookup stays, but takes its bytes from the load's buffer. Without `cachestat`, before Linux 6.5, every miss takes the old path. Nothing was run in a container or on such a kernel.

These rank each change alone. A temporary switch changed it every 3 or 4 s under one load of 256 branches in flight, on 8 million rows of `cold-steady-state.toml` with 512 MiB. The machines were 32-core AMD EPYC VMs, and the builds had no LTO. A list has one figure for each round.

| Change | Machine | Without, thousand branches/s | With |
|---|---|---|---|
| Direct reads, one connection | Idle | 5.4 | 9.1, 10.5, 14.7 |
| The same | Busy | 7.3 | 10.3, 11.2, 11.9 |
| Direct reads, four connections, no io_uring | Busy | 14.6, 11.5, 16.1 | 23.1, 22.1, 22.7 |
| Direct reads, four connections, io_uring | Busy | 25.7, 21.4, 21.8 | 28.0, 15.2, 22.3 |
| Lookahead, one connection | Idle | 9.1 | 9.1, 10.5, 14.7 |
| Two more threads for one connection | Busy, and worse in each round | 9.6, 5.9, 9.2 | 17.2, 5.7, 12.4 |

- io_uring stays, because the third and fourth rows show its gain wherever misses fill the cache.
- The lookahead gains no clear throughput. At 2,250/s the median was 1.6 to 1.8 ms, and 2.0 without it and direct reads. It saves a disk latency for each further key, which a test counts. Its own gain in time was not isolated.
- The guess was that the kernel was the whole limit. With direct reads, two thirds of the thread's 90 µs were user space, with no function above 5%. Hence the further threads. The connection's own then has half of the work.
- The first version probed before every read, which cost a scan of cached, scattered rows 30%. It now probes only while the cache is full.
- Four loads for a read instead of two gained nothing.

All changes together, on the idle machine with a sync of 0.3 ms: 4 million rows, 384 MiB, a 64 MiB cache, alternating runs of 7 s, and every audit passed. The time ran out before the third new run, and the host delayed the last two old ones.

```sh
sudo benchmarks/cold/run DIRECTORY one-connection bookings-beside-scan --memory-mib 384 --cache-mib 64 \
    --seconds 7 --warm-up-seconds 4 --workload FILE    # cold-steady-state.toml with 4,000,000 keys
```

| | 13b8a6d0 | After |
|---|---|---|
| One connection, branches/s | 7,735; 5,591; 5,991 | 24,180; 22,503 |
| Its CPU time for a branch, µs | 171; 234; 230 | 103; 118 |
| 32 connections at 2,250/s together: median of each second's p99, ms | 4.0; 18.8; 5.2 | 3.3; 3.9 |
| Their cores | 1.50; 1.85; 1.85 | 1.43; 1.68 |

The target is missed by 3 to 10%. About 50,000 reads a second are under half of the 117,000 that a scan reached on such a disk, so the connection's thread is probably still the limit. Many light connections gain nothing measurable.

### Spreading sooner

A later build committed 21,323 branches/s on the idle machine, with 2.5 cores and a median of 11 ms for the 256 branches in flight. The disk is at about half of its random reads, so the time is spent in queues of the connection's thread and its two helpers. A temporary switch changed the spreading every 2 s, on six reserved cores of a busy machine, in thousand branches/s:

| Other threads; waiting requests for each; batch; only during a read | First run | Second run, before other work disturbed it |
|---|---|---|
| **2; 32; 16; yes** | 20.3, 22.6, 25.3 | 25.8, 23.5 |
| 3; 32; 16; yes | 23.9, 22.5, 21.2 | |
| 4; 16; 8; yes | 27.0, 25.8, 21.4 | |
| 2; 16; 4; yes | | 25.1, 27.1 |
| 2; 16; 4; no | 25.9, 26.0, 26.3 | 26.9, 25.4 |
| 3; 16; 4; no | 29.7, 22.8, 26.3 | 25.2, 22.8 |

More threads gain nothing, which fits the connection's own thread as the limit. Smaller batches may gain 10%, which is within this noise and was not confirmed on an idle machine, so nothing changed. The target of 25,000 stays missed.

### A last comparison

A profile of one connection was as flat as before. Three request threads were busy for 79%, 66% and 35% of the time, and no function of the node exceeded 4%. The spreading variants above, admission of one miss in 256 and four loads for a read were compared twice more, but others had saturated the disk: reads took 2 to 9 ms, and every variant committed 2,900 to 5,100 branches/s. The idle machine's runs exceeded their timeout. Nothing changed.

| Target | Result | Roofline | Attempts | What bounds it |
|---|---|---|---|---|
| 25,000 branches/s on one connection | **Missed**: 21,323 to 24,180 | 30,000 to 38,000, from 68,000 to 87,000 reads/s at 2.3 for a branch | Direct reads; the lookahead; two more threads; spreading sooner | The connection's thread, which decodes and starts every request, and sends every reply |
