# Workloads that were not tuned for

The target is p99 of 25 ms at 750 bookings/s per node. [docs/scale-out.md](../docs/scale-out.md#other-workloads) has the figures and the hardware.
Every workload missed it. A round trip there is 3 to 7 ms, so even an almost idle cluster has a p99 of 34 ms, and locks are held for 10 to 15 ms.

The new workloads are `fleet.toml` with 8 nodes and these changes:

| Workload | Changes |
|---|---|
| Large values | 20,000 keys, values of 1,000 to 16,000 bytes, key theta 0.3 |
| Sixfold bursts | Node theta 0.95, key theta 0.5, a burst of 6 for 1 s in 5 |
| 40 operations | 20 updates, 10 inserts, 10 deletes; 128-byte keys, values of 32 to 64 bytes, uniform |
| Read-only | 90% read-only branches, 10 reads, one scan, key theta 0.9 |
| All nodes | 8 nodes a booking, 30% rollbacks, 20,000 stalled branches a node |
| Long scans | Two scans of 200 rows, key theta 0.3 |

## Causes

These are estimates from the workloads' parameters, except where a run is named.

| Workload | Cause |
|---|---|
| All nodes; `skewed-bursts.toml` | The hottest key's bound. It gets about 90 updates a second, and 180 in a burst, with holds of over 10 ms. |
| Read-only | Nearly every booking reads some node's hottest key, and its writers make the readers queue. |
| Long scans | 480 KB of responses a booking is 2.9 GB/s. One generator's tunnel carried about 0.2. |
| `mixed.toml`; 40 operations from four processes | Lock contention that feeds itself: see below. |

## The worst gap, which remains

`mixed.toml` commits 3,400/s with 128 in flight, 3,540 with 512, and 2,900 in an open loop at 6,000, where 31,000 bookings failed in 14 s.

- The first guess was deadlocks inside a node, because the coordinator does not sort a branch that scans. The workload already sorts its operations.
- The second was the generator's tunnel, at 230 MB/s. Four generators did no better.
- What remains is thrashing. A conflict is retried one node after another, which holds locks several times as long and causes more conflicts. The
  coordinator's key queues prevent that only for exclusive keys within one process. The 40-operation workload shows it: 5,928/s from one process, and
  3,688 from four.

Limiting four generators to 64 bookings in flight each gave 3,853/s instead of 2,768 for `mixed.toml`, and 4,255 instead of 3,688 for 40 operations
(one run each). So an adaptive limit in the coordinator would soften the overload, but not reach 6,000 on this network. It was not built. Shared keys in
the key queues are the other candidate.

## On one node

`bench-storage operations` found no request that is slow out of proportion, except the read-only branch with a scan: 209 µs of CPU for 22 rows, where
a scan of 100 rows takes 225. Taking or releasing a range lock locks all 32 shards of the lock table, which is the likely cause. It was not profiled.
