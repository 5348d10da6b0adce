# After an upgrade, each concurrent read of a large old batch verified all of it again

Status: fixed
Scripts: storage8/old-large-batch-overloads-reads

- **Found by:** a model tester, on real processes, in [the fix for misplaced values](misplaced-block-passes-checksums.md). No release had it.
- **Symptom:** Of 1,000 cold reads on branches of 50 MiB that 0.2.0 wrote, 67 to 83% got `OVERLOADED`, and the node read 5 GiB from a log of 500 MiB.
- **Cause:** Reads that had missed the cache together each searched for the header and verified the batch.
- **Fix:** They take a lock for the segment, and then look at the cache again. No read is refused, and the node reads 570 MiB.
- **Test:** `crates/xalog-log/src/unbound_values.rs`, `concurrent_reads_verify_a_batch_once`.
