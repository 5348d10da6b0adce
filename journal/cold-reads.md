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
| `O_DIRECT` reads | They would save the page cache's allocation, reclaim and second read, but the node would need its own cache for all of memory. |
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
