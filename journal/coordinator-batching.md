# Batching the decision log

A one-sync commit does not wait for its decision record, but each record still woke the log's writer. Every coordinator therefore synced as fast as its disk allowed.
The records now wait in their table shard for the next `Delivered` record, at most 50 ms. Recovery of a marked transaction needs no log, so only the detection of a
store's old disk by a restarted coordinator sees that delay, which it already did for acknowledgements.

| Measurement | Before | After |
|---|---|---|
| `hot-keys.toml` from 16 processes, median of six runs ([lock-policy.md](lock-policy.md)) | 5,710/s | 7,040/s |
| Its generators' CPU for a booking | 713 µs | 510 µs |
| The same from one process | 99 µs | 77 µs |

With one lock of a counter's mutex for each increment instead of three, on two 8-core VMs with four cores for the node, one run of 20 s each:

| Workload | Before | After |
|---|---|---|
| `one-counter.toml` | 62,529, 77,761 | 72,335, 93,439 |
| `million-counters.toml` | 67,251, 84,483 | 76,800, 97,189 |

Both gain alike, so the gain is the batching's. Our guess that the counter's mutex dominates was wrong at four cores: contended mutexes are 1.0 to 1.5% of the profile.

**At eight cores the key's mutexes are the bottleneck.** In one run of 16 s each at 6f77c22 without LTO, one counter committed 117,331/s and a million 170,640. Contended mutexes and
the scheduler had 17% of the samples against 5%, and the cores were 32% idle against 23%. The counter and its lock bucket are the only state that the two runs share differently; the
profile has no call graph to tell them apart. That rate is 8.5 µs for a booking, and 80% of a million counters would need 7.3.

## An unknown outcome under overload

A coordinator gave up on a slow node after another process had fenced the transaction's votes. Every participant refused its rollback, and it reported `OutcomeUnknown`.
Those refusals prove the commit, so it now waits for the votes' responses. Only if a response is lost with its connection does the caller still get that error.
