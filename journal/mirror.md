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

**A lagging mirror writes groups.** Recovery assumes that a batch is written only after the previous one is synced. A mirror that kept to this could never gain on a node that is bound by sync latency. Truncating at the first bad batch would confuse corruption with a torn tail. Writing the first header last makes a crash look like corruption. So the extent of a group is synced to a small file first, which costs one more sync for each group, and none in lockstep.

**Reads append an empty record.** A lease needs clocks. A ping needs a second way for a reply to wait. An empty record reuses `durable_at`, and under load there is almost always a real record to wait for instead. An idle read costs a 4 KiB batch.

**Pins work on files, not on the manifest.** A pinned segment leaves the manifest as usual, and only its deletion waits. The cleaner and recovery know nothing of pins, and a full volume simply breaks them.

**A restored store keeps its ID.** A new ID would refuse every client that pins it. Answering clients that saw lost commits would let a coordinator presume abort for a transaction that it had committed and forgotten. So those clients alone are refused, and a jump in the incarnation counter tells their points from later ones.

## Latency

One booking at a time, two syncs each, p50 in ms of three alternating runs, on 4-core virtual machines where a thread wake-up is slow.

| Change | Before | After | No mirror | Mirror on |
|---|---|---|---|---|
| One thread for the node's sessions, and the append on the mirror's connection thread (a28cb57) | 3.38; 3.41; 4.16 | 1.99; 2.72; 3.29 | 1.09; 1.14; 1.71 | Loopback, same disk |
| Reused streams in place of unary calls (4e2fe2c) | 6.08; 6.75; 6.85 | 5.44; 6.21; 7.52 | 0.64; 0.92; 1.11 | Another machine |

`strace` showed three writes for each unary call, and I expected the stream to gain a lot. It gained nothing measurable: the ranges overlap, and in another three runs the unary version had the lower median. It stayed because it sends one packet for each batch.

What is left is 2.9 ms for each sync, against 1.8 ms for a bare round trip and 2.3 ms with a sync at the far end. So the target of one round trip is met in messages and missed in time. The rest is two wake-ups on the node, and the loss of the inline sync, which a mirrored log does not use.

The writer runs in lockstep with the faster mirror. At saturation that gives 92% of the unmirrored rate, because batches grow. With 512 bookings in flight it gives 62%: a record waits for the batch before it as well as its own. Pipelining batches should recover part of that. It was not tried, because the mirror would then write groups all the time, and "a mirror is at most one batch ahead" is how a startup recognizes an old disk.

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

One hole cannot be closed with two copies. A node whose only mirror comes back empty cannot tell whether that mirror had promised a successor. Refusing would make every replaced mirror disk an outage, so the node fills it, and the manual tells the operator to shut a replaced node down first.
