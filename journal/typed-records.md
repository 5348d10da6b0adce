# Typed records

## The problem

A model wrote a booking service as a new user would. It needed 170 lines for keys, indexes and errors, and had no index build and no expiry of requests. Its natural form, with three locking reads, took ten round trips and booked one sailing 65 times a second. The form with two round trips existed, but nothing led to it.

So the API of [`xalog-records`](../docs/records.md) has no read inside a transaction, except `modifyRow`. An application reads first, and each write carries its condition with the vote.

## Decisions

| Question | Choice | What lost |
|---|---|---|
| Rows | One CBOR map through Jackson. It is big-endian, so a store's add leaves a valid document, and any language reads it without a schema | Protobuf†: half the size, but little-endian and without a stable order. FlatBuffers† and SBE† need generated classes in each reader |
| Keys | FoundationDB tuples, from its own Java and Rust libraries | An encoding of our own†. The jar has 0.7 MB, and its native libraries are never loaded |
| Proving a row's layout | Each update checks the name of every fixed field up to its last | Checking only its own field's name. After two fields are appended, the second's offset is inside an old row's strings, so a ship's name can pose as a counter. `FieldTest` builds that row |
| Which condition failed | One store operation for each name and each value, so the failed index tells them apart | One check for name and value†: 7 field operations instead of 10 for a sailing, but a failure needs a read to explain it, and that read cannot see the transaction's own writes |
| A JVM that lacks a new index | Each write of a row checks the version of the table's catalog row, with its vote. An index build changes that version first | Trusting that the deployment has finished†: one old JVM would leave missing entries, silently. Leases on the declaration, as in F1†, need clocks |
| Index builds | Locking scans of 256 rows, with the progress in the same transaction | Reading first and checking each row†: a row with busy counters would never pass. Building at startup† would stop the old JVMs of a rolling deployment |
| Repeated requests | Insert the request's record with the vote, and read it after any failure | Reading it first†: two more round trips for every request. Reading it only when its own check fails: in a prototype, 1,956 of 2,800 losing copies failed as "sold out" on another store first |
| Sweepers | The row's check decides; leases on 16 shards only save work | No leases: in the prototype, four sweepers made 2,179 to 3,106 attempts for 1,000 holds, against about 1,030 |
| Routing | Every key passes through `StoreRouter`. The module's tests route each key by its hash over three stores | A store in each table's declaration†, which could not follow a moved range |

While a unique index is being built, a row may have no entry yet, and the entry with its values may be another row's. A writer therefore reads that entry before it deletes it, which costs a request until the build ends.

The catalog row is one key. Once a table spans stores, its check adds a participant to transactions that would not otherwise use that store, so routing by range should give each store a copy. Moving a range also needs a fence in the store; the module only rechecks rows against their entries.

## Wrong guesses

- Jackson's `ORDER_MAP_ENTRIES_BY_KEYS` does not make a request's digest canonical: it keeps a `SortedMap`'s own order, and does nothing for sets, whose order differs between JVMs. The digest now sorts encoded elements.
- Running the guide showed that Narayana logs a stack trace for every condition that fails at the vote. No test had looked at the log. Narayana's logger is a constant, and it logs before it looks at the error code, so the starter filters those events in Logback.
