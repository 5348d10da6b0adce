# Why was this booking slow?

## Problem

A node had histograms of its requests and syncs, but nothing tied one slow request to a cause. `xalog branches` named a holder by an ephemeral port, and by nothing after a restart. `/health` said `serving` while a limit refused work. The record check counted lock conflicts without the documented `blocking_xid`.

## Phases

| Question | Chosen | Rejected, without being built |
|---|---|---|
| How does a wait find its request? | A task-local recorder, allocated at the first wait | A parameter through every read and admission function, which background work would have to fake |
| Parallel cache misses of one request? | Counts of running waits. Each interval goes to the first kind that runs | Summing durations, which exceeds the latency |
| Sync or replication? | The log keeps its last 1,024 disk operations and watermark advances. Only a slow request looks them up | A timestamp for each request at each watermark. "Until the local sync" would also blame the leader's disk when slow followers keep it from writing |
| Which holder is the blocker? | The one that was sampled for longest | The first or the last. In a queue of three, both can be innocent; a test has that case |

The tests inject each delay into a real process with `strace` or `SIGSTOP`, and check that the other phases stay below half of it. Our first test of the queue hung: one record of 40 MiB is staged, and so waited for the stalled disk before it reached the log.

## Contended keys

Space-Saving in 16 shards of 32 keys, for two periods of 5 s. The node keeps the window, so one call suffices, and `top` needs no state. The leader's heartbeats already had each follower's delay. A report of a group and a single node under load took 46 ms.

## Client names

The name is call metadata, so a request carries no byte for it. The application comes last, so that truncation keeps the process ID and the host.

Each vote logs it, which is 20 to 40 bytes for usual names. A table of names in the log would cost 2, but the cleaner, the checkpoint and the rebuild would have to keep it. Logging the name only for old branches would lose it exactly when a zone takes the JVM and the leader together. It follows the record's other metadata, where earlier formats have nothing or zeros, so one decoder reads all. No store has an active format below 4.

Two flat fields in `Error` took it to 192 bytes, which every response is moved with. They are a boxed `LockHolder` instead.

## Conflicts without `blocking_xid`

The holder was searched for after the refusal, under a second acquisition of the bucket's mutex.

| Kind | Fix |
|---|---|
| An early refusal, a full queue or an unlocked read, whose holder finishes in between | `Acquisition` carries a holder that is taken under the same mutex |
| A waiter that is replaced or times out, and runs again when the key is free | It keeps the latest holder that it saw |
| A scan that may not wait | It had a refusal of its own. It now asks for the key like any other request |
| An increment that depends on undecided ones | The holder is found while the counter is locked |
| Only reads hold the key | No XID exists. `holder.is_read` says so, and the read's lock owner holds its client's name |

With the late search put back, the tests of the first two kinds fail. We first assumed that a request which is not granted always finds a holder. It does not: between the release of a range and the grant to its waiter, a key has only that waiter, which is then named. The simulation now checks every conflict for a holder.

## Cost

**The target of 2% is met on a single node as far as the noise shows, and not shown on groups after two attempts.** 3dc1d5af is compared with b183ee34 on an idle 32-core AMD EPYC VM, on tmpfs, without LTO and TLS, with 100,000 keys a store, no stalled branches and runs of 5 s. Every audit passed.

```sh
xalog bench --workload single-node.toml --node-cpus 0-3 --coordinators 4 --concurrency 1024
xalog bench --workload failover.toml --failover --processes 8 --concurrency 256 --node-cpus 0-11
```

| Method | Load | Before | After | Change |
|---|---|---|---|---|
| Four alternating runs | Single node, bookings/s | 96,036 to 122,046 | 106,853 to 124,346 | Medians: -2.9% |
| | Groups, with 512 in flight on 16 cores | 19,982 to 24,199 | 22,153 to 24,338 | -1.5% |
| | `hot-keys.toml` at 10,000/s, CPU µs a booking | 819 to 914 | 832 to 866 | +0.8% |
| Ten runs of both at once, on halves of the machine that were swapped | Single node | 64,626 to 126,278 | 76,962 to 105,525 | Median ratio -1.2%, from -16% to +19% |
| | Groups | 12,581 to 17,929 | 11,960 to 17,131 | **-4.7%, from -2.2% to -9.3%** |

The host drifted by 20% during the alternating runs, so we paired them. All ten pairs of groups were slower, so that is no noise. We did not find the cause. In profiles of both loads, the new functions have about 0.5% of the samples, and no other stands out.

One suspect is the sampling of blockers. That load's mean latency is about 16 ms, so the interval of 10 ms probably woke many waiters. Code layout without LTO is another.

The second attempt has an interval of 25 ms and LTO, and the same paired load of groups. It alternated with a control in which both halves ran 3dc1d5af. There were twelve pairs of each, at 16,800 to 21,500 bookings/s.

| Pair | Median ratio | Mean | Range |
|---|---|---|---|
| Control | -1.1% | -0.6% | -3.5% to +3.0% |
| With the diagnostics | -2.2% | -3.0% | -9.4% to +0.1% |

So the cost is about 1 to 2.5% beyond the control, which does not show that it is under 2%. The profile's 0.5% is the roofline of this design. We changed both variables at once, so we do not know which one helped.
