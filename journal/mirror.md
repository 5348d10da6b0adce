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

A bare TCP exchange with a sync at the far end added 0.9 to 1.1 round trips, so a second transport without gRPC, written by the request's thread, might remove most of the fixed part. It needs its own port, framing and TLS, and was not built.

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
