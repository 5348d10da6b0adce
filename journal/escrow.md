# Escrow counters, and reads that hold no lock

An exclusive lock is held for a vote's sync, a decision's sync and a round trip, which limits one key to about 1,000 updates a second. A sailing with
12% of 30,000 bookings a second needs 3,600. Increments commute, so the escrow method lets undecided branches share the key.

## The grant rule

A holder's bounds apply only to the outcomes that include its own delta. Read literally, "every outcome keeps every holder's bounds" would refuse +10 with
minimum 0 on a counter at -5, because of the outcome in which that request rolls back.

With `lowest` as the committed value plus all negative deltas, a holder needs `lowest >= minimum - max(delta, 0)`. The counter keeps those floors, and the
matching ceilings, in two multisets, so a request costs a logarithm of the number of distinct bounds. A seeded test compares each grant with an enumeration
of every subset and order of four branches.

Several increments by one branch become one reservation. The net delta alone is not enough: -5 with minimum 0, then +5, still requires a base of 5.
So each earlier bound is shifted by the later deltas.

## Where the counter lives

| Option | Result |
|---|---|
| A table of its own, with a reference count | Rejected on paper. A reference that is taken before the lock goes stale under an exclusive writer. One that is taken after it can miss a rollback whose sync the grant must wait for. |
| **Inside the key's lock, for as long as it has an escrow holder** | Chosen. The lock already excludes every other writer, and a key that nobody increments pays one pointer. |

## Records

- The commit logs the absolute value, in its payload like any row and again in its metadata. A replay continues past a damaged payload, and must still
  know the value.
- The prepare is appended under the counter's mutex. Otherwise a one-phase commit could come between the prepare's copy of the value and its append. A
  replay tracks only counters that have a prepared holder, so it would miss that commit.
- Tracking every counter write of the tail would spare that mutex, but would lengthen every restart of a store with many counters.
- Commits must fit on a full volume. We expected to enlarge the reserve, but it already holds two checkpoints, which list every key of every prepared branch. A test
  fills a volume with prepared increments and commits them all. One commit record is limited to 512 KiB.
- A rebuild takes the value from the finished index, and reads it only if it is newer than the prepare's copy.

## Readers

Increments queue behind a locking reader, or it would starve. Passing the reader after it has waited for some time was rejected: a reader that polls a
counter with a branch in doubt would stop sales once for each poll. The age of the oldest holder decides instead. The same order of holders tells a
`read_committed` read when the holders that it found are gone, in constant work for each release.

A `read_committed` read of a counter that the branch has incremented takes the exclusive lock. Waiting only for the other holders would not help: two such
branches would wait for each other.

## Not built

An `Increment` that leaves its branch active waits for the sync of the counter's last decision, because its grant may reveal that decision. It could skip
the wait when the grant would also hold with those decisions undone.
