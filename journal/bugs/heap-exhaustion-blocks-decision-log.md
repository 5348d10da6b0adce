# A brief heap exhaustion blocks the decision log's callers

Status: fixed
Scripts: java4/heap-exhaustion-blocks-decision-log

- **Found by:** a model tester.
- **Symptom:** the heap was full for 50 ms. Some commits then waited for ever while the writer was idle, and under Atomikos all later ones queued behind them.
- **Cause:** [the earlier fix](java-error-blocks-decision-log.md) handled an error in the write only. Taking a batch from the queue, applying it and reporting its result allocate too, and an error there dropped the batch.
- **Fix:** the writer repeats the completion of a batch until it succeeds, and a failure to log is ignored. A caller no longer gets an `OutOfMemoryError` while its update is queued. Cost: the writer takes the log's monitor once for each batch.
- **Test:** `DecisionLogTest.writerAnswersItsCallersAfterAnOutOfMemoryErrorInItsFailureHandling`, for the failure path. Only the script fills a real heap.
