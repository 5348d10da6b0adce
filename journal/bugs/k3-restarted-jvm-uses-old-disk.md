# A restarted JVM accepts an old or empty disk

Status: fixed
Scripts: known/known-k3-restarted-jvm-uses-old-disk, jta/known-k17-unpinned-store-id (K3, K17)

- **Found by:** a model tester.
- **Symptom:** after a node came back on an old disk and the JVM restarted too, the last slot was sold twice. Without a pinned ID, an empty store made Atomikos delete an undelivered decision.
- **Cause:** the history point and the first store's ID were only in memory.
- **Fix:** the [decision log](../java-decision-log.md) keeps each store's point, in the same batch as every decision and otherwise every 100 ms, and the store of each Atomikos resource name. The saved point marks no store as stale, since it may come from a rehearsal's copy. Requiring a pin lost, because the manual's first example has none. Cost: after an accepted loss, each JVM needs `-Dxalog.acceptDataLoss` once. A one-phase commit in the last 100 ms before a kill is not covered.
- **Test:** `ReplacedDiskTest`.
