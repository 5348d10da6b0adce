# Mirrors and backups

## The problem

With one disk, an old or empty one can only refuse to serve. The log is the database, so a second copy of the log is enough for safety. But a 2 TB store takes hours to index, so a useful copy also needs a checkpoint, and it must follow the cleaner or it grows by 300 GB a day.

## Physical or logical

| Option | For | Against |
|---|---|---|
| Logical: the mirror runs an engine on the records | Its own cleaner and index; only the log crosses the network | A second mode in every engine path; locations differ, so no batch can repair another; a backup is a separate mechanism |
| Raft library | Elections | Three copies to survive one loss, a second log under ours, and no election was wanted |
| **Physical** | Promotion is a restart. One snapshot mechanism serves backup, restore and catch-up in both directions. A damaged batch is replaced byte for byte | The cleaner's output and the index tables cross the network too |

Only the physical one was built. The crate has 3,500 lines; the log and the engine got about 850.

## Decisions inside it

**Stage, then install.** The first plan overwrote a diverged tail in place and marked the copy incomplete meanwhile. That loses data with a single failure: the node rewrites the only mirror that has a record, and then its own disk dies. Files now arrive under staged names, and an intent file makes the switch atomic. No code truncates a diverged log at all; the last head segment is simply copied again.

**File versions without reading files.** Names are reused after a failover or a rebuild. Checksumming 2 TB for each comparison is out of the question. Tables already had a root checksum. Sealed segments now carry their incarnation. A full head segment is identified by the incarnation of any later batch, by log matching. Each costs one 4 KiB read, once.

**A lagging mirror writes groups.** Recovery assumes that a batch is written only after the previous one is synced. A mirror that kept to this could never gain on a node that is bound by sync latency. Truncating at the first bad batch would confuse corruption with a torn tail. Writing the first header last makes a crash look like corruption. So the extent of a group is synced to a small file first, which costs one more sync for each group, and none for a single batch.

**Reads append an empty record.** A lease needs clocks. A ping needs a second way for a reply to wait. An empty record reuses `durable_at`, and under load there is almost always a real record to wait for instead. An idle read costs a 4 KiB batch.

**Pins work on files, not on the manifest.** A pinned segment leaves the manifest as usual, and only its deletion waits. The cleaner and recovery know nothing of pins, and a full volume simply breaks them.

**A restored store keeps its ID.** A new ID would refuse every client that pins it. Answering clients that saw lost commits would let a coordinator presume abort for a transaction that it had committed and forgotten. So those clients alone are refused, and a jump in the incarnation counter tells their points from later ones.

## Latency in lockstep

One booking at a time, two syncs each, p50 in ms of three alternating runs, on 4-core virtual machines where a thread wake-up is slow.

| Change | Before | After | No mirror | Mirror on |
|---|---|---|---|---|
| One thread for the node's sessions, and the append on the mirror's connection thread (a28cb57) | 3.38; 3.41; 4.16 | 1.99; 2.72; 3.29 | 1.09; 1.14; 1.71 | Loopback, same disk |
| Reused streams in place of unary calls (4e2fe2c) | 6.08; 6.75; 6.85 | 5.44; 6.21; 7.52 | 0.64; 0.92; 1.11 | Another machine |

`strace` showed three writes for each unary call, and I expected the stream to gain a lot. It gained nothing measurable: the ranges overlap, and in another three runs the unary version had the lower median. It stayed because it sends one packet for each batch.

That left 2.9 ms for each sync, against 1.8 ms for a bare round trip. The writer also waited for each confirmation before it took the next batch, so under load a record waited for the batch before it as well as its own. The mirrored rate was 92% of the unmirrored at saturation, because batches grow, but 62% with 512 bookings in flight.

## Pipelining

I had rejected it because "a mirror is at most one batch ahead" is how a startup recognizes an old disk. That was a wrong guess: the rule needs only that the *local* writes stay serial. The writer (614c9e2) still sends, writes and syncs one batch at a time, and merely stops waiting for the reply.

The opposite rule did break. A startup refused to overwrite a damaged log that was two batches longer than the mirrors', since that proved a rolled-back mirror. Now an ordinary crash leaves such a log. So the window is a constant of the protocol, 32 batches, and the check skips that many. To keep it exact for a quiet store, a marker is written only when everything is confirmed. A confirmed position in each header would be exact always, but changes the format. Reading the code found this; the simulation damages only nodes whose mirrors have caught up.

The figures come from three 4-core virtual machines, about 2 ms apart. Their hosts took up to 22% of the CPU time away, differently from minute to minute, and the same latency run gave 6.5 and 11.6 ms. So latency variants run *at the same time*, beside a bare exchange. "Lockstep" there is a slightly older build with a window of one batch.

| Round trips added to a sync | Lockstep | Pipelined |
|---|---|---|
| One booking at a time, round trip 2 ms | 1.51; 1.51; 1.69 | 1.46; 1.47; 1.61 |
| 750 bookings/s, 2 ms | 2.48; 2.79; 2.80 | 1.46; 1.74; 1.77 |
| One booking at a time, 12 ms | | 1.11; 1.11; 1.11 |
| 750 bookings/s, 12 ms | 1.95; 1.95; 1.99 | 1.04; 1.06; 1.07 |

Bookings/s with 512 in flight. Each row is a series of its own, with the variants alternating.

| Change | No mirror | Before | After | Kept |
|---|---|---|---|---|
| Pipelining, 100,000 rows, two runs | 27,108; 27,417 | 14,518; 17,274 | 21,144; 23,523 | Yes |
| The same on other machines, 1 million rows, one run | 37,559 | 18,180 | 24,978 | |
| A window of 4 batches instead of 32, two runs | 27,108; 27,417 | 21,144; 23,523 | 16,046; 19,655 | No |
| At most 3 messages in flight, to save packets, two runs | 27,108; 27,417 | 21,144; 23,523 | 13,389; 17,050 | No |
| No sync of a group's extent (unsafe, as a bound) | 35,489; 36,695; 38,847 | 17,815; 19,073; 19,249 | 14,611; 18,480; 21,826 | No |
| No checkpoints to the mirror (as a bound) | The same | The same | 21,410; 23,071; 23,255 | No |
| Checkpoint chunks of 128 KiB instead of 1 MiB, 100,000 rows | The same | The same | 12,416; 22,713; 26,659 | Yes |
| The same, growing with the backlog, 1 million rows | 32,301; 34,856; 39,280 | 21,024; 22,890; 30,351 | 24,599; 26,133; 27,664 | Yes |

- I expected the group's second sync to matter, and had planned a header flag to replace it. It costs 0.12 ms of a mirror's median write, which no end-to-end figure shows, so the format stays.
- The checkpoints mattered instead. A batch's median exchange took 4.5 to 5.3 ms beside them, and 2.8 to 3.2 ms without. With small chunks it took 3.3, 3.8 and, in the worst run, 7.2 ms. The medians favour small chunks, but the ranges overlap. A fixed small chunk would limit a checkpoint to 256 KiB a round trip, so chunks grow with the transfer.
- The mirror's grouping was turned off in runs at 2,250 bookings/s, and the noise hid any difference. It stays because a mirror with a slower disk could otherwise not keep up.

At saturation (4,096 in flight) these machines gave 70% of the unmirrored rate, and 58% on a busier host, where the earlier machines had given 92% in lockstep. Their link had under half the bandwidth, and the tunnel shares the node's four cores; I did not isolate which is the limit. Lockstep was no faster here: 24,267 and 31,833 bookings/s beside the pipelined 37,216 and 31,324, and a third run of each did not finish in time.

The costs: a mirrored log now has as many batches as an unmirrored one, each padded to 4 KiB. That includes the empty records of reads, which lockstep limited to one a round trip; this was not measured.

## What remains above one round trip

With equal disks, one round trip is the floor. For one request at a time, timestamps gave these medians, while a bare round trip took 2.28 ms and an unmirrored write 1.33 ms:

| Step | ms |
|---|---|
| Waking the sessions' thread, and encoding | 0.21 |
| HTTP/2 and the network, both ways, less the bare round trip | 0.52 |
| The mirror verifies the batch | 0.11 |
| Its write and sync, less the node's | 0.07 |
| Confirming, and waking the request's thread | 0.14 |

No step is slow by itself: verifying 4 KiB takes microseconds on a busy core. Each runs on a virtual core that has just been idle. `strace` shows one write at each end for a batch, and two wake-ups.

| Tried, with requests to the variants interleaved | Before, ms | After, ms | Kept |
|---|---|---|---|
| An inline sync while no batch is unconfirmed | 5.17; 4.88; 3.66 | 5.21; 4.80; 3.59 | Yes: it removes a special case |
| A single-threaded runtime for the sessions | 4.70; 9.73; 8.03 | 4.79; 9.79; 7.90 | No |

A bare TCP exchange with a sync at the far end added 0.9 to 1.1 round trips, so a second transport without gRPC, written by the request's thread, might remove most of the fixed part. I thought that it would need its own port. The next section has what it did remove.

## A connection for appends

Appends now use length-prefixed frames on a TCP or TLS connection of their own (6229105). The mirror tells it from gRPC by its first byte, so it needs no port, and an earlier node can still use gRPC. The log's writer writes to the socket itself while the stream is neither behind nor full, and the session sends the rest, as before. That rule is in `append_stream.rs`, above the transport, so the simulation runs it. HTTP/2's pings no longer cover the appends, so the heartbeat also runs while some are in flight, and TCP keepalive finds a machine that has restarted.

An executor that polls the HTTP/2 tasks on the thread that wakes them would have kept the wire format. It was not built: it removes only the wake-up, which turned out to be the smaller part.

### Latency

The first series alternated runs of 2 s and could not tell the variants apart: one of them gave 1.20 to 1.46. Running them at the same time, at a low rate, repeats to about 0.05 round trips. The variants are in 57b6fc0, and f15c8a9 removed them. These builds have no LTO. Each cell has the round trips added to a sync in three runs of 10 s.

| Variant | 50/s, round trip 2 ms | One at a time, 1.8 ms | Other machines: 35/s, 1.2 ms | One at a time, 1.0 ms |
|---|---|---|---|---|
| gRPC | 1.55; 1.57; 1.54 | 1.68; 1.67; 1.68 | 1.71; 1.62; 1.61 | |
| Own connection, and the session sends | 1.37; 1.45; 1.42 | 1.51; 1.45; 1.50 | 1.42; 1.39; 1.39 | |
| **And the writer sends (kept)** | 1.37; 1.46; 1.39 | 1.53; 1.47; 1.47 | 1.38; 1.33; 1.33 | 1.31; 1.23; 1.18 |
| Kept, and the session confirms without a second task | | | 1.36; 1.32; 1.33 | |
| Kept, and no padding on the wire | | | 1.34; 1.32; 1.34 | 1.28; 1.19; 1.09 |
| Kept, and the socket also wakes the request's thread | | | 1.34; 1.33; 1.36 | 1.26; 1.20; 1.15 |
| The same, and that thread polls the session and confirms | | | 1.29; 1.28; 1.30 | 1.23; 1.15; 1.08 |
| Everything on one thread (as a bound; needs `--threads 1`) | 1.32; 1.39; 1.36 | 1.38; 1.32; 1.32 | 1.29; 1.28; 1.30 | 1.20; 1.13; 1.08 |
| Roofline | 1.15; 1.16; 1.18 | 1.07; 1.05; 1.07 | 1.18; 1.16; 1.17 | 1.05; 0.97; 0.94 |
| No mirror, and the client on the other machine | | | 1.31; 1.22; 1.19 | 1.04; 0.90; 0.73 |

- I expected the two wake-ups to be most of the fixed part. Leaving HTTP/2 gained 0.25 to 0.4 ms, and the writer's own send 0.06 ms at most.
- Confirming on the request's thread gained 0.04 to 0.08 ms, and matched the one-thread bound on those machines. On the others that bound was 0.05 to 0.29 ms. It needs a task that two threads poll, a reader that bypasses Tokio's readiness, and two `epoll_ctl` calls for each batch. It helps only a batch that is written inline, which a loaded node with a mirror rarely does. It was not kept.
- Writing inline while earlier batches are unconfirmed, to spare the writer thread's wake-up, lost: 1.72, 1.61 and 1.58 against 1.09, 1.05 and 1.14 at 750 bookings/s with five nodes on one disk, and no difference at 2,250/s alone. A thread that syncs cannot send the replies that are confirmed meanwhile, which is my explanation, not a measurement.
- Leaving out the sync of a group's extent (unsafe, as a bound) again showed nothing certain: 1.13, 1.00 and 0.94 in the first of those series, and 1.31 against 1.30 in the second.

Timestamps in the kept design, one request at a time, while a bare round trip took 1.39 ms. It added 0.59 ms beyond that, and the roofline 0.05 ms.

| Step | Median ms beyond an unmirrored node |
|---|---|
| Send until the reply is decoded, less the mirror's work and the bare round trip: 4 KiB instead of the probe's 0.1 to 1.4 KB, the socket calls and Tokio at both ends | 0.29 |
| The mirror decodes, verifies, writes, syncs and replies (0.37), less the node's own write and sync (0.36) | 0.01 |
| Confirming, and waking the request's thread | 0.10 |
| From a reply to the next append: the client and the request path, which have no mirror code but start cold | 0.13 |

`perf` on the mirror's thread was flat. The bare round trip depends on the traffic too: 1.6 to 1.9 ms on an otherwise idle tunnel, and 1.0 ms beside 2,250 bookings/s, so it must be measured during each run.

The release builds ran on machines whose hosts were busier. There, gRPC against the own connection:

| Load | gRPC | Own connection | Roofline |
|---|---|---|---|
| One at a time, alternately | 1.78; 1.86; 1.80 | 1.63; 1.66; 1.59 | 1.11; 1.29; 1.29 |
| One at a time, all at once | 1.54; 1.59; 1.60 | 1.45; 1.47; 1.55 | 1.20; 1.24; 1.30 |
| 750/s, alternately | 1.83; 1.27; 1.59 | 1.48; 1.68; 1.40 | 0.99; 1.15; 1.20 |
| 750/s, all at once | 2.32; 1.87; 1.86 | 2.16; 1.67; 1.77 | 1.50; 1.35; 1.33 |

In the first row, the client's own decision sync grew from 0.2 to 0.65 ms when the node had a mirror. That alone is 0.1 round trips for each of the node's syncs.

### Throughput

I expected fewer copies and packets to raise it. They did not, beyond the noise. The sessions' thread fell from 0.12 to 0.14 cores to 0.04 to 0.06, and nothing else moved.

| Bookings/s | No mirror | gRPC | Own connection | That, without checkpoints (a bound) |
|---|---|---|---|---|
| 4,096 in flight | 58,926; 71,972; 49,784 | 47,207; 55,539; 35,003 | 48,330; 51,882; 35,515 | |
| 512 | 40,644; 31,195; 23,204 | 24,171; 21,215; 15,907 | 24,762; 18,160; 17,767 | |
| Other machines, no LTO, one run: 4,096 | 49,216 | 35,618 | 40,140 | 41,377 |
| 512 | 31,434 | 22,657 | 23,446 | 23,242 |
| A link of 42 to 45 MB/s, one run: 4,096 | 48,324 | 26,168 | 22,006 | 28,778 |

The last row looked like a regression, with half of the node's cores idle. Bare TCP then showed that this machine could send only 44 MB/s; the three mirrored runs had sent 50, 40 and 45. Another machine sent 55 to 82 MB/s and received over 200. So the link must be measured in the right direction beside each series. A slow link may also explain the earlier 58%.

Where a saturated node's cores go, as medians of the three runs of the first row:

| Cores | No mirror | One mirror |
|---|---|---|
| Two request threads | 1.76 | 1.47 |
| The log's writer, which now also sends | 0.19 | 0.22 |
| The sessions, and the reads of checkpoints | 0 | 0.07 |
| The tunnel | 0.15 | 0.28 |
| Idle | 0.78 | 0.76 |

The mirror used 0.5 to 0.7 cores, a third of it for appends, and its tunnel 0.2 to 0.3. The node sent 68 to 105 MB/s in 1,800 to 3,200 packets a second. Neither copies nor packets are a limit at that rate. I did not isolate why the request threads run less; six busy threads share four cores.

With 512 or 64 in flight the round trip is the bound, and the roofline at 64 keeps only 51 to 55% of its own unmirrored rate. At 64 no mirror can reach 70% on this network, and at 512 only in some runs; [measurements-0.1.0.md](measurements-0.1.0.md#mirrors) has the formula.

## What the checks found

The tests with real processes and 360 chaos faults found nothing. The first 160 ran while the two bugs that Spin found were still there.

| Found by | Bug |
|---|---|
| Simulation | The fence also published the new membership. A retried startup then took a new, empty mirror for a member that had lost its records, and waited for ever. The membership now changes after the copy is complete. |
| Simulation, 1 seed in 3,000 | While fixing that, I dropped the promoted mirror's own promise from the choice of the epoch. An old disk with a marker of the same counter then outranked acknowledged records. |
| Simulation, late duplicates | A fence that said "you are not admitted" arrived after the admission. It now says "unless you have reached this tip". |
| Simulation | A node whose engine failed while it waited for its first confirmation never exited. |
| Simulation | A damaged heuristic reason was replaced by an error text although the mirror had it, and scrubbing skipped the open segment. |
| Writing the simulation | An idle node never noticed an emptied mirror. Sessions got a heartbeat. |
| A seed that did not repeat | `tokio::sync::watch` wakes its receivers in a random order. A small condition type replaced it. |
| Spin, 3 batches | A disk that was visibly old was trusted while one mirror was empty and the other lagged. |
| Spin, 4 batches | A starting node fences mirror A. A loses its disk. The old node asks B, which is not fenced yet, fills A again and acknowledges. The new node then fences B and serves. I had argued that "ask the other mirror" was enough, and 120,000 simulated schedules had not shown otherwise. Startup now confirms the earlier promises after the last fence. |

After these, 200,035 verified schedules from 28,289 seeds had no violation, nor had the model with logs of five batches (22.8 million states).

Seven bugs were then planted. The simulation missed one, a group written without its extent: the mirror came back damaged, and the node quietly repaired it. It now fails if a crash alone damages a copy, and catches all seven.

For pipelining, the model got unconfirmed batches and a confirmation that outlives its mirror's admission, and grew from 6.4 to 23.7 million states. Logs of five batches were not checked again. The simulation got ordered streams that break. Neither found a bug. Three more were planted, and it caught each within 800 seeds: a confirmation that releases later batches, one that overtakes the local sync, and a reply that confirms every append in flight.

One hole cannot be closed with two copies. A node whose only mirror comes back empty cannot tell whether that mirror had promised a successor. Refusing would make every replaced mirror disk an outage, so the node fills it, and the manual tells the operator to shut a replaced node down first.

## A mirror that filled its volume

The last promise check wrote 65 to 104 MiB/s over 150 MB of rows, with a crash every 3 to 4 s and volumes of 1.4 GB. No background snapshot finished for 25 s, so the mirror kept 1.18 GB of head segments where the node had 0.35.
Once its volume was full it could take neither a batch nor the files of a snapshot, and the store stayed down. No answer was wrong.

| Option | Verdict |
|---|---|
| The node throttles while a snapshot is late | The node forgets the lag at each restart, and would throttle beside a slow link although the mirror has terabytes free. |
| A reserve on the mirror | The files of a snapshot can be as large as the live data, so no size is right. |
| **The mirror refuses batches once they exceed its free space, and the node answers with a snapshot** | It needs no constant, does nothing on a roomy volume, and uses the path of a lagging mirror. |

Half is not a proof: a snapshot whose cleaner output exceeds the other half still fails, and so does a volume that another process fills. Both need an operator.
