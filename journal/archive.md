# The archive

## Problem

In a model's trial of production use, a bad deployment overwrote 963 customers, and going back to the last backup discarded 283,000 good bookings. The log had every commit, but the cleaner removes it. The archive keeps it, with what a later restore of a whole fleet needs: a sequence of rounds, each with a linearizable position of every store. [That restore](restore.md) changed the rounds, and replaced `extract-backup`, which restored one store.

## Decisions

Only the chosen options were built. The others were rejected by argument, and have no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| What to copy | The log's batches without padding. A follower's code appends them to a base, and votes and outcomes come with them | The change feed, which has no votes, so no cut across stores can be computed from it |
| The catalog | Each round lists its chunks and bases, and is written last. It is all of an archiver's state, and a binary search finds a time | Chunks named by sequence numbers, and found by listing. A week is 600,000 objects for each store, and two archivers overlap |
| Transport | Two unary calls in step with the rounds, so a chunk ends at its round's position and a node keeps no state | A stream, which needs a second call for the position anyway. The cost is that a store's reads and uploads do not overlap |
| A silent store | Rounds continue, marked incomplete | Waiting for it, during which every other store's history would expire |
| A chain's start | The present, before the first base | The base's end. The history is 1 GiB by default, and a large base takes hours |
| Bases | The existing verified backup into a staging directory, one store at a time, and then a full upload | Streaming a snapshot to the bucket, which needs no disk but a second implementation of the backup's checks |
| Pruning | Every name starts with a round number. A marker raises the first round, and then lower names are deleted, orphans included | Reading the rounds to find their objects, which misses those of crashes and lost races |

## Mistakes and hazards

- `GetStoreInfo` looks like the call for a position, but is exempt from the read barrier. With it in place of `Recover`, a leader whose followers were both paused still answered, which a test now detects.
- A feed's position does not suffice as a cursor. It skips the markers between two records, and a physical replay needs those. The cursor has the next batch's location too.
- With that location removed on purpose, the archiver uploaded invalid chunks without an error, and only `verify` found them. It now parses each chunk before the upload.
- I expected an idle store to lose the markers after its cursor, and so get a gap. It cannot: a checkpoint is at the last record's batch, and the cleaner takes no segment from there on. A test now keeps that so.
- Every call was logged as an operator's, twice a second on each leader.

## Measurements

One run of the final code, in a debug build on six cores of a busy AMD EPYC, with a 256 µs sync. Four single nodes and the archive's directory shared one disk. The load was `workloads/fleet.toml` with four nodes: a preload of a million rows, then 14,857 branches/s for 15 s, with a base of each store taken meanwhile. This is a check of function, and too short for a claim.

| | |
|---|---|
| Age of the restorable point, sampled in whole seconds | 1 to 3 s |
| Archiver's peak memory, and its CPU time for 1,446 MiB | 320 MiB, 7.0 s |
| `verify --archive`, from the page cache | 0.8 s |
| `extract-backup` of 218 MiB | 1.5 s. All 309,210 rows equalled the store's |

## HTTPS

A model ran the archiver once against SeaweedFS with a private authority in `SSL_CERT_FILE`, beside a node with 10,000 branches/s, and paused the server for 3 s. `verify` passed, and the restored store's 200,001 rows equalled the original's. Without that variable, `verify` said only "error sending request", and without any authority "builder error", because `object_store`'s text omits the root cause. Errors now end with it.

## Open

- Amazon's S3 is not tested, and HTTPS has no automated test. The refusal of a server that ignores `If-None-Match` has no test.
- Bases are full copies, although sealed segments never change, and at most one starts in each round.
