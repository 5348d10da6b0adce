# The lock table

The first table had 32 shards, each a mutex and a hash map that sorted its keys while ranges were read. It had three faults:

- An uncontended key lock touched four or five cache lines that all cores share: the mutex, the map's control bytes, and an entry of over 100 bytes.
- Taking or releasing a range lock locked all 32 shards. A read-only branch with one short scan cost 209 µs of CPU on a saturated node.
- The holders of a shared lock were a list, so restoring prepared branches that share a key was quadratic.

## Designs

| Commit | Key locks | Range locks |
|---|---|---|
| `5e2665b` | 32 shards | All shards, and one treap |
| `0c916f4` | 4,096 buckets of one cache line: the mutex, three tags, three pointers, the fences | One read-write lock over the treap and a B-tree of the keys that have a writer |
| **`e9a0653`** | The same | Up to 64 partitions of the key space, each with its own mutex, treap and B-tree |

A bucket's address follows from the hash alone, so a request prefetches the buckets of all its keys. A lock is one allocation of 128 bytes, which is
local to its thread. We did not try entries stored in the bucket: one would need two lines, and every collision would allocate anyway.

The B-trees are built by a sweep of the buckets when a range is first locked, and dropped after 8,192 or more insertions without a range request.
So a node that never scans pays one atomic load for them. A partition is split, at the key of the current request, after 256 requests have found it
locked. Beyond 64 partitions the least used neighbours are merged. A range that crosses a boundary goes into one shared treap.

## Measurements

A throwaway program ran only the table. Each thread loops over branches of three exclusive locks on random 25-byte keys, with 128 branches held; some
also lock a range of 20 keys. Figures are microseconds of one thread's time for a branch, key generation included. The threads do nothing else, so
contention is far higher than in a node.

Three alternated runs of 250 ms, on an 8-core AMD EPYC VM whose host was oversubscribed:

| Case | Shards | Buckets and partitions |
|---|---|---|
| 1 thread | 0.87, 1.41, 0.93 | 0.84, 0.66, 0.77 |
| 8 threads | 22.9, 13.0, 16.2 | 3.7, 6.1, 6.5 |
| 8 threads, one range locked for the whole run | 15.0, 16.1, 29.3 | 11.0, 16.3, 14.4 |
| 8 threads, 0.01% of branches lock a range | 24.6, 24.9, 22.1 | 27.5, 34.0, 18.8 |
| 8 threads, 1% | 142, 92, 86 | 33, 27, 36 |
| 1 thread, every branch | 12.0, 15.1, 12.5 | 7.3, 5.0, 5.8 |
| 8 threads, every branch | 1,085, 920, 778 | 52, 63, 70 |
| 20,000 holders of one key, ms in all | 1,007, 836, 852 | 12, 9, 11 |

Rare scans gain nothing: the order is rebuilt and dropped all the time, and each change stops every writer.

In one profile of `single-node.toml` at 103,000 branches/s, the table's functions had 1.1% of the samples of eight cores, of which the node used 4.7.
That is about 0.8 µs a branch, with the buckets prefetched. The table's own effect on a node's throughput was not measured.

## The wrong guess

We took one mutex for all range state to be enough, since its critical section is short. It was worse than the shards wherever scans are the minority,
because waiters park, and a wake-up costs more than ten critical sections. One run each on 8 cores of a shared 32-core VM:

| 8 threads | Shards | One mutex | Partitions |
|---|---|---|---|
| No range | 5.0 | 1.6 | 1.5 |
| 0.01% lock a range | 8.2 | 57 | 4.6 |
| 1% | 35 | 94 | 7.0 |
| Every branch | 799 | 319 | 16 |

## Locks

Strict two-phase locking with shared, escrow and exclusive key locks and shared range locks gives serializability.

- Waiters queue first in, first out for each key, and hold no thread. The queue is short. An upgrade goes to the front; a second
  upgrade of the same key is refused at once, because the two would wait for each other.
- Increments share an escrow lock, under which a counter keeps its committed value and its holders' reservations in memory. A commit computes,
  appends and indexes the new absolute value under the counter's mutex. Prepare records and checkpoints hold that value, so no decision or restart reads it from a segment.
- A scan locks exactly the range that its rows cover. If that conflicts, it waits on the one conflicting key and
  tries again, so it delays no other key.
- A branch's range locks are disjoint: a scan locks only what is not locked yet. The branch remembers the locked ranges in which it sees no row,
  so its later scans skip what it has deleted.
- A key lock touches one shared cache line. While scans are running, keys with a writer are also kept in order, in
  partitions of the key space that split where they are contended (journal).
- No node can see a deadlock across nodes, so every wait is bounded by `lock_timeout_ms`.
