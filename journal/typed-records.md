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
- A review of the first version found that an index build could mistake a stale cached catalog for its own completion, that a table's first transaction could wait for its own catalog row, and that a callback's `Error` cancelled all later sweeps. The last two have tests; the first needs a race between two threads' cache updates, and has none.

## Checks

`FreightServiceTest` counts requests in the nodes' metrics: a hold sends one `Execute`, with its vote, to each of three stores, and a confirmation to each of two. The decisions follow without a wait.

`FreightFaultTest` passed with 12 rounds, each of which kills a leader and a JVM: 19,890 results for 11,788 distinct requests, 978 expired holds, and 1,896 refusals by a sold-out sailing. Removing the catalog check, the preceding fields' name checks, the read of an unbuilt unique entry, the recheck of a row, or the sweeper's check of a row fails a test of the module.

## Speed

`benchmarks/records` holds slots of one sailing, for 10,000 customers, on three groups with TLS and 1 ms between zones. A hold writes six keys and updates two rows. The control does the same on the client's API, with packed values of about a third of the size, and without the checks of the catalog and the layout.

The members, the JVMs and the delay relay shared 8 cores of an AMD EPYC VM, whose other 24 had a load average of 40 to 240. The stores were on tmpfs, so a sync took 0.01 ms. The server was a release build without LTO, from before follower confirmation. The loop is closed, and each line is one pair of consecutive runs. Every audit passed.

| JVMs, threads in each, seconds | Holds/s; by hand | CPU µs per hold; by hand | More CPU | Of which JVMs, µs | Members, µs |
|---|---|---|---|---|---|
| 3, 48, 15 | 6,614; 8,230 | 725; 653 | 11% | 246; 195 | 479; 458 |
| 3, 48, 15 | 6,374; 7,237 | 954; 776 | 23% | 365; 254 | 589; 522 |
| 1, 128, 10 | 7,358; 8,260 | 630; 547 | 15% | 228; 173 | 403; 374 |
| 1, 128, 10 | 6,847; 8,868 | 692; 481 | 44% | 265; 148 | 427; 333 |
| 1, 192, 60 | 8,169; 9,114 | 611; 552 | 11% | 231; 171 | 380; 381 |

The aims were 10,000 holds/s and under 15%. **The first was missed, and the second is not shown:** the median is 15%, and the same variant varies by more than that between runs. Further runs of 60 s, without a control, gave 5,502 holds/s with 3 JVMs of 128 threads, and with the requests' records on `billing`, 7,676 with 2 of 96 and 8,814 with 1 of 192. The last had a p50 of 18.5 ms, a p99 of 51 ms and 600 µs for each hold, and left the cores 30% idle; what it waited for is unknown. On the other 24 cores, which other loads saturated, four runs gave 1,257 to 4,583.

The sailing is not the limit. In samples of 3 s, no member reported a lock wait or a conflict. In the run of 6,847 holds/s, the request thread of its leader used 0.30 cores, as did that of the customers' leader, and the shipments' leader used 0.69. So the name checks cost little: a sailing's update has 10 field operations, and a customer's 4. At 611 µs, 10,000 holds/s need 6.1 cores, and the relay most of another.

The JVMs' difference is unexplained. In a loop on one thread, the layer's encodings take under 5 µs for a hold: 0.8 for the request, 0.7 for a row, and 0.1 to 0.6 for a key. Compilation that continues after the warm-up, and cold caches after each thread switch, are guesses; no profile was taken.
