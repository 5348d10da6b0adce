# Auditing a benchmark

## The problem

A throughput figure means nothing if updates were lost, so `xalog bench` checks every row afterwards.
It has to do that for 40 million rows in bounded memory, on nodes that earlier runs have used, and
when processes on several machines update the same hot keys.

## Options

| Option | Cost | Why not |
|---|---|---|
| A model of every row | 16 GB for `larger-than-memory.toml` | Larger than the node under test. |
| A counter for each row and a set of inserted keys | 160 MB, and 8 bytes an insert, for each thread or behind atomics | A cache miss for each update, and each process must ship its arrays to the auditor. |
| Totals only | Constant | An update applied to the wrong row passes. |
| A linear hash of the counters and inserted keys | 48 bytes for each node | Chosen. |

The first three were rejected by arithmetic and not built. Payloads are a function of the key, so
they need no memory under any option. The hash is the sum of weight times a hash of the row's ID, so
the ledgers of threads, processes and earlier runs simply add. Its weakness is diagnosis: it cannot
list the wrong rows. Two more sums, of the weights and of weight times ID, identify the row when only
one is wrong. `crates/xalog-harness/tests/local_clusters/bench.rs` damages rows in nine ways and expects each to be found.

## Wrong guesses

- **`write_bytes` in `/proc/PID/io` as bytes written.** It reported 3.5 MB for a booking of about
  4 KB. The kernel charges a whole folio each time that it becomes dirty, and zero-filling a segment
  in 1 MiB writes had created 1 MiB folios. The benchmarks use the bytes of write calls and the block
  device's counters instead.
- **Finding the worst point of the checkpoint cycle by time.** Crashing at 90 to 95% of the previous
  cycle's length read between 5.5 and 65 MiB at restart, because cycles vary. The restart benchmark now
  follows the node's `checkpoint_lag_bytes`, and reports the bytes that each restart replayed.
- **Creating tens of thousands of segments on the disk.** Each costs several syncs: 5,000 took 70 s on
  a loop device on a busy machine. Built in `/dev/shm` and copied, 10,000 took about 12 s. With 400-byte
  values the index was also so small that the first compaction merged all of its tables.
