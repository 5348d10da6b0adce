# A start restored the copy of a batch that an earlier recovery had discarded

Status: fixed
Scripts: storage8/stale-copy-is-restored

- **Found by:** a model tester, on real processes, minutes after [the copies](k2-damaged-last-batch-is-cut.md) were added. No release had it.
- **Symptom:** Damage took the last three batches, and recovery cut them off. When the new log ended where one of them had been, the next start restored that one: it overwrote a newer commit, revived a rolled back branch, or made every start fail.
- **Cause:** We had argued that a cut leaves no intact copy, which held only for the copy of the first missing batch. A copy was also adopted without a check that it continues the log.
- **Fix:** The copy of a later batch prevents the cut. A copy is adopted only if it has the incarnation of the batch before it, and the next sequence number.
- **Test:** `xalog-log/tests/log/recovery.rs`: `the_copy_of_a_later_batch_proves_the_sync_of_an_erased_marker`, `a_copy_from_a_discarded_history_is_not_adopted`.
