# A commit on two healthy stores waits for a silent store that it does not use

Status: fixed
Scripts: streams/unused-silent-store-stalls-commit

- **Found by:** a model tester, on real processes. No release has it.
- **Symptom:** Two stores restarted while a third hung. A booking on the two began before the JVM had reconnected, held its locks for 10 s, and rolled back.
- **Cause:** Its ID came from the old series, because the third store's stream appeared open. [The commit then probed that stream](transaction-in-memory-image-can-split.md), for up to the request timeout.
- **Fix:** A transaction whose first store has no open stream takes its ID from the series that nobody releases, which needs no proof. It first [waits for that store's first connection](short-jobs-exhaust-claims.md), even if another store is connected. The probes are removed, so a commit without proof rolls back at once, retryably.
- **Option that lost:** A timeout of 200 ms for the probes would still roll this booking back.
- **Cost:** The outcomes of transactions that begin during their first store's outage stay until the watermark passes them, and under access rules they hold one more claim for each fleet. A commit also rolls back if every voter's stream is newer than its ID and no older stream has responded since.
- **Test:** `MemoryImageTest.commitOnNewStreamsNeitherTrustsNorAwaitsAnUnusedOne`. It replaces `commitOnNewStreamsNeedsAResponseOnAnOlderOne`, which waited for the probe. It still requires the rollback of an unproven ID beside a stream that only appears open.
