# Salvaging the rows of a damaged store

## Problem

Every production log is cleaned, and `restore` [copies nothing](bugs/restore-copies-nothing-from-damaged-backup.md) from a cleaned backup that lacks one segment, because no subset of its rows is a state that the store has had. The operator of a last copy needs the rows anyway, and needs to know which to trust.

## Options

| Option | Result |
|---|---|
| Let `restore` serve the rest† | An old or deleted row would be served as a committed one |
| Filter the output of `dump`† | The user must pair prepares with commits and order versions, in unbounded memory |
| Rebuild from the log alone | Kept for stores without an index. With one early segment missing, 343,022 of 1,000,000 rows "may be old", and the lost keys have no names |
| **The index first, then the log** | On the same store, 992,011 rows are current, and the 7,989 lost keys are named |
| A flag in each row of one file† | `import` refuses unknown fields, and a flag is easy to ignore. Two files make the choice explicit |

## The two proofs

- **An intact index and a complete replay** name each key's current version. An unreadable one falls back to the highest readable version in the log, which is always reported as possibly old.
- **Otherwise** a row is current if the head records from its commit to the log's end are readable and consecutive. Every later write is among them. If the end itself may be lost, no row is current.

**Wrong guess.** The first version also distrusted every row before a commit whose prepare record was lost, since a commit does not name its keys. Removing that rule failed no test, and the reason is that it is unnecessary: the branch held its locks from that record to its commit, so no readable write of its keys lies between them. Counters are shared, but a commit carries their values. Two other planted bugs, trusting a damaged end and trusting rows before a gap, each fail `end_to_end/salvage.rs`.

## Speed

One run each, of a development build on a 32-core VM at a load average of 24, with a cached store of 1,000,000 rows (505 MiB): 7.8 s with the index, and 6.6 s without. The log is read twice, and then each value once in key order, on up to 16 threads. A cold store would be limited by those random reads; that was not measured, and the command is not on a critical path.
