# Scans in large branches, and reverse scans

All times are from a shared 32-core VM with a load average of about 60. They rank options and no more.

## "Scan the first row, delete it" was quadratic

One request that did this for 4,000 rows took 15 s, and a `Read` of another key waited up to 2.5 s. Reading the code found five causes:

1. A scan with `limit` 1 fetched one row from the index, found that its branch had deleted it, and sought again.
2. It also walked every other key of the branch in its range: absent keys that were read, and keys that were put and deleted.
3. Each scan locked from its start, so the branch's range locks were nested. Taking one visited each of the branch's exclusive keys in it.
4. An exclusive lock searched all of the branch's ranges that contained its key for another owner.
5. Releasing each range listed the exclusive keys in it again.

| Option | Verdict |
|---|---|
| Grow the index pages geometrically | Kept, for the first pass over many deletes. Alone it lowers the constant of cause 1 only |
| Remember where the last scan ended | Not built: two queues, a row that stays at the head or one reinserted row defeat it |
| A second ordered set with the branch's puts | Not built: every put would pay, also in branches that never scan |
| Remember the locked ranges in which the branch sees no row | Kept. Under the range lock only the branch's own put or increment can add a row, and that splits the range |
| Lock only the parts that the branch has not locked | Kept. It removes causes 3 to 5 without changing the lock table |
| Merge adjacent ranges in the lock table | Not built: extending a range there would visit its keys again |

A remembered range has at least 32 of the branch's keys, also after a split. That bounds the memory, and a long scan does not pay an index seek for each small gap.

One `Execute` with a one-phase commit on a real node, three alternating runs. The new build is the `simulation` profile, with assertions.

| | Rows | Request, s | Slowest concurrent `Read`, ms |
|---|---|---|---|
| 890b57d | 4,000 | 16.0, 15.1, 15.1 | 2,507, 1,791, 1,882 |
| Now | 4,000 | 0.10, 0.10, 0.12 | 11, 18, 21 |
| Now | 50,000 | 1.3, 1.8, 1.4 | 182, 223, 205 |
| Now, reverse | 50,000 | 1.4, 1.3, 1.5 | 204, 203, 277 |

The `Read` shares the connection, and so the thread. Its remaining 200 ms were not profiled.
`tests/large_branch_scans.rs` counts the skipped keys, and checks that no two range locks overlap.

**Still quadratic:** the same loop with `read_committed`. Such a scan holds no range lock, so another branch may insert between two deleted keys, and no range is remembered.

## Reverse scans

A scan moves between *bounds*, which lie between keys. A key has a successor but no predecessor, so positions as keys would need two algorithms.
With bounds, `Direction` supplies a few comparisons, and the memtable order, the merge, the planner and the locking exist once.
Only the table cursor differs: it decodes a restart interval of 16 records onto a stack. The table format is unchanged.

The resume key of a reverse scan is its last row's key. The empty key is a valid row, but an empty `end_key` means no bound,
so a client would start again for ever. The node omits that resume key.

The index's deleted ranges grew only upward, and an insert always kept their lower part. A stack would have lost its range at each extension.
They now grow at both ends, and an insert keeps the side with a known tombstone. A test pushes and pops in all four combinations of directions.

Index scans of 500,000 cached keys in four runs and a memtable, release build, µs. Each process reports its best of 1,000 batches;
the table has the minimum, median and maximum of ten alternating processes.

| Rows | Ascending, before | Ascending | Descending |
|---|---|---|---|
| 1 | 1.9, 2.4, 2.5 | 2.0, 2.6, 2.8 | 2.9, 3.8, 4.1 |
| 20 | 3.2, 4.1, 4.4 | 3.4, 4.4, 4.6 | 4.5, 5.8, 6.7 |
| 1,000 | 72, 76, 132 | 70, 73, 114 | 83, 85, 140 |

A descending scan reads as many blocks, but a seek decodes a whole restart interval in each run, and each key is copied once more.

The first version slowed ascending scans of 1,000 rows from 72 to 114 µs. The index benchmark hid that: one binary's scan of 20 rows varied from 5 to 22 µs.
The first guess, lost inlining, was wrong: forcing it gave 117 µs. Decoding the entry in place, and not moving an `Option<Key>` for each row, restored the time.
Those two changes were measured only together.
