# Where the time of the main job goes

The main job is `workloads/fleet.toml`: 40 nodes, 30,000 bookings a second on 2 to 4 nodes each, and Zipf 0.7. This entry measures it, and changes nothing.

**It is not the full size.** No cluster was available, so all 40 nodes and the 8 processes of the load shared one 32-core AMD EPYC VM and one virtual disk. An idle sync took 0.48 to 0.58 ms. A node had 250,000 rows instead of 2 TB, and no follower. The code is 0.3.0 with the number of format 5 (b083ca90).

```sh
benchmarks/time-breakdown
cargo run --release -p xalog-harness --example roofline -- --workload workloads/fleet.toml --directory DIRECTORY \
    --rate 30000 --coordinators 8 --separate-inodes --seconds 60
```

The two alternated, three times for 60 s, in an open loop. Each cell lists the runs in order. The cleaner emptied about 1,800 segments in each run, and every audit passed. In the first run the host took 8% of the CPU time, and 87 bookings failed.

## The table

The limit is the roofline program on the same machine. It has the same syncs, messages and hot keys, but no values, index, gRPC, checkpoints or cleaner. A booking needs two syncs in sequence, so on 40 idle disks of this kind the limit would be about 1.1 ms and two round trips; that is an extrapolation.

| | xalog | The limit | Ratio of the medians |
|---|---|---|---|
| **A booking,** p50 in ms | 23.7; 15.3; 14.9 | 6.6; 6.1; 5.8 | 2.5 |
| p99 | 938; 38; 163 | 11.8; 12.0; 10.1 | 14 |
| **Until it starts,** p50 | 0.17; 0.11; 0.10 | 0.17; 0.15; 0.15 | 0.7 |
| p99 | 4.4; 1.3; 1.2 | 1.1; 1.0; 1.0 | 1.3 |
| **Until the last vote,** with retries, p50 | 11.7; 7.3; 7.2 | 3.0; 2.8; 2.6 | 2.6 |
| p99 | 872; 22; 101 | 6.6; 7.0; 5.7 | 15 |
| **Until the last commit acknowledgement,** p50 | 11.5; 7.7; 7.6 | 3.3; 3.1; 2.9 | 2.5 |
| p99 | 109; 18; 76 | 6.4; 6.7; 5.5 | 12 |
| Retries | 49,102; 46; 4,646 | | |
| **The mean request on a node,** in ms: the median node | 11.9; 3.76; 5.09 | | |
| The node at 90% | 12.6; 3.79; 5.24 | | |
| The slowest node | 12.9; 3.82; 5.31 | | |
| **The mean write and sync of a batch,** in ms: the median node | 4.59; 3.07; 3.12 | | |
| The slowest node | 4.65; 3.14; 3.20 | | |
| **A request's time on a node:** waiting for its sync | 94%; 96%; 95% | | |
| Waiting for a lock | 3%; 1%; 3% | | |
| Computing, or waiting for a core | 3%; 3%; 3% | | |
| Admission, and reads from the disk | Below 0.5% | | |
| **Requests above 10 ms:** their share | 23%; 1.4%; 7.5% | | |
| Their time waiting for a sync | 94%; 89%; 92% | | |
| Their time waiting for a lock | 4%; 9%; 7% | | |
| **The machine's cores:** in user code | 27%; 30%; 30% | | |
| In system calls, which include sending and writing | 18%; 17%; 16% | | |
| In soft interrupts, for loopback and the disk | 6%; 8%; 7% | | |
| Idle, with disk I/O pending | 34%; 36%; 37% | | |
| Idle otherwise | 7%; 9%; 9% | | |
| **The median node:** cores running | 0.30; 0.28; 0.28 | | |
| Threads waiting for a core | 0.22; 0.18; 0.18 | | |

The phases are the nodes' own [measurements](../docs/diagnostics.md#the-slow-request-log). Half of the nodes recorded every request, and the others only those above 10 ms. The cores' states are from `/proc/stat` and each thread's `schedstat`. Sending is not measured apart from other system calls.

## Why the last ones were last

**No node lags.** The slowest is within 8% of the median, and committed no more branches than the others. The tail is common to all nodes, and about nine tenths of it is the wait for a sync on the disk that they share. The slowest bookings then also wait for hot keys, and retry: the runs with a long tail are those with thousands of retries. That link is inferred from the three runs, not traced.

## What stands in the way

The nodes mostly wait for one device. It took 36 to 37 GB in each run, about 600 MB/s, or 20 kB for each booking. The records of a booking are about 4 kB. The rest is not divided here between padding, each batch's copy, the cleaner and the index; [shared-disk.md](shared-disk.md) has earlier traces. A sync that takes 0.5 ms on the idle disk takes 3 ms under that load.

So the median is 2.5 times the limit, and the p99 between 3 and 80 times. A real fleet has a disk for each node, which this rig cannot show, so the next measurement belongs on separate machines.

These latencies are above the [published run](../docs/performance.md#forty-nodes), whose p99 was 23 ms. That one was on another VM, and let `xalog bench` start the nodes with its own flags. Here half of the nodes also record every request. Which of those differences matters was not examined.
