# How other engines treat prepare records, checkpoints and cleaning

The hard case is a branch that stays in doubt for six hours on a node that appends 300 GB a day. Its writes and locks must survive, yet it may neither keep the next 75 GB of log alive nor lengthen a restart. Before designing the log we surveyed the source of other engines to see what such a branch costs them. We ran none of them for this entry; a statement marked † is recalled and was not found in the source. Versions: Berkeley DB JE 7.5.11, RocksDB of August 2026, WiredTiger of June 2025, and several older releases of PostgreSQL.

| Engine | A prepare makes durable | Locks after a restart | In-doubt set comes from | An old branch keeps |
|---|---|---|---|---|
| Berkeley DB JE | A marker; the writes precede it | Write locks only | A scan from the oldest open transaction | Every later log file |
| RocksDB | The write batch | None | Replaying the retained logs | Every later log file |
| PostgreSQL | Metadata and locks; the rows are in the heap | Yes, predicate locks too | One file per old branch, and the log's tail | Dead rows, but no log |
| InnoDB | A state in its undo log | Written rows† and tables | The rollback segments | Its undo log |
| WiredTiger | Nothing | None | Not recovered | |
| RAMCloud | One record per operation, which is also the lock | Read and write | A full replay | Its own records |
| **xalog** | One record with writes, key locks and range locks | All | The checkpoint and the log's tail | Its own record |

## Prepare records

JE logs each write as it happens, so a branch is scattered over the log, and recovery has to undo the unprepared ones. Since reads leave no record, a recovered branch has lost its read locks. RocksDB logs the batch in one piece but restores no locks at all, and expects the application to resolve every branch before it takes new work. PostgreSQL writes the lock list into the prepare record and retakes the locks before it admits writes. RAMCloud lets the record stand for the lock.

**We took** RocksDB's single batch and PostgreSQL's lock list. An active branch logs none of its writes, so there is no undo. The price is memory: a branch is buffered whole, which is why its size is limited.

RocksDB also shows a trap. Its commit is only a marker, so the log file with the prepare must stay until the values have been flushed elsewhere, and that dependency has lost data in the past. Our commit is a marker too, but the values are never moved on its account: the index points into the prepare record, and the segment's live bytes pass from the branch to the rows under one lock.

## Checkpoints

A JE checkpoint notes where the oldest open transaction began. Recovery starts there and the cleaner stops there, which is exactly the 75 GB. RocksDB keeps a count of open prepares per log file, with the same effect. PostgreSQL copies each prepare that has outlived a checkpoint into a file of its own, so its log is free; the cost is a file per branch to write and to read at startup. It also has to hold off checkpoints between logging a prepare and registering it, or a checkpoint could miss the branch.

**We took** PostgreSQL's idea that the checkpoint carries the in-doubt set, but keep it in one file: XIDs, locks and record positions, without the values. A restart then reads no old prepare record. We close PostgreSQL's race by appending and applying a record under the same shard lock, and cutting a checkpoint while holding every shard. The price is that each checkpoint writes the whole in-doubt set again. The first design kept that set as index keys; the engine keeps it in the checkpoint file instead.

## Cleaning

| Engine | Victim | A victim is deleted after | Tombstones |
|---|---|---|---|
| JE | The emptiest file, once the log is under half full | A checkpoint that began after its cleaning | Dropped; the B-tree is the authority |
| RAMCloud | Free space times age, over the cost | A new segment list omits it, and readers have left | Kept while the segment with the dead value exists |
| raft-engine | The oldest files; stragglers move to a second queue | Tombstones, then live entries, are rewritten and synced | Rewritten first |
| Titan | Files that are half garbage | Pointers are swapped if unchanged, and older snapshots have ended | In the LSM tree |
| Badger | The file with the most garbage | Iterators have closed | In the LSM tree |
| FASTER | The oldest prefix | A checkpoint or an explicit truncation | Dropped; nothing older remains |

RAMCloud relocates a prepared operation as it does any live record, which makes it the closest model.

**We took:**

- Relocation of prepare records, from RAMCloud. A copy keeps its sequence number, and a decision stays in the log for as long as any copy of its prepare may.
- The emptiest segment as the victim, from JE. We began with RAMCloud's weighting by age, and it wrote more under both uniform and skewed updates; see `cleaner.md`.
- Survivors in segments apart from fresh writes, from RAMCloud and raft-engine.
- Titan's conditional swap, so that a relocation never overwrites a newer value.
- JE's rule that only a later checkpoint removes a victim.

**We could not take** JE's treatment of tombstones, because our index must be rebuildable from the log alone. RAMCloud's rule needs to know where each dead value lies. We use a coarser one: a tombstone goes when no segment can hold a record older than it, and the cleaner rewrites the oldest segments when they keep too many tombstones alive. That is FASTER's argument, applied only when needed.

## Torn tails and failed syncs

JE, RocksDB and raft-engine by default take a bad record in the last file for the end of the log, so damage to synced data silently shortens history. The opposite test is wrong too: FoundationDB's simulated disk lands unsynced sectors in any order, so a good record after a bad one proves nothing. TigerBeetle can tell the cases apart because it writes each header twice.

**We took** a cheaper form of that second write. A batch is written only after the previous one is synced, so its header certifies everything before it, and an idle log appends an empty batch. From raft-engine came checksums that depend on the segment, which make recycled files safe; from PostgreSQL, stopping at a failed sync; from FoundationDB, the simulated disk.

## Outcomes

PostgreSQL, InnoDB and JE forget a decided XID, so a repeated commit and a commit after a rollback get the same "unknown". Transaction managers have learned to read that as success, which hides the second case. RAMCloud keeps each result until its client acknowledges it, and refuses older request IDs.

**We took** RAMCloud's scheme, with ranges in place of one watermark so that a stalled transaction holds back nothing else. Standard managers acknowledge nothing, and their XIDs have no reliable order, so for them outcomes stay on disk.
