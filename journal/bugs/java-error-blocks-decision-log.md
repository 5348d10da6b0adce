# An OutOfMemoryError on the decision log's thread blocks commits for ever

Status: fixed
Scripts: none

- **Found by:** a model tester, by reading the new decision log.
- **Symptom:** the commits of that batch never returned, and kept their locks.
- **Cause:** the writer handled only `IOException`.
- **Fix:** any failure discards the batch and is then reported. Only if the batch may still be on the disk do its callers keep waiting, as on a dead disk.
- **Test:** `DecisionLogTest.recordOfAFailedWriteNeverAppears`.
