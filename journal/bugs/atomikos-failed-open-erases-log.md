# One failed open, or a forced shutdown, erases Atomikos's log

Status: fixed
Scripts: clients1/atomikos-failed-open-erases-log, clients1/atomikos-forced-shutdown-erases-log

- **Found by:** a model tester.
- **Symptom:** after `EIO` at the log's open, or a forced `close()` beside a running transaction, the next start rolled back decided branches.
- **Cause:** Atomikos takes any failed open for a first start, and a write after `close()` checkpoints its cleared memory.
- **Fix:** the [decision log](../java-decision-log.md) is new only if its file does not exist, and refuses writes after its close while it keeps its records. The import of the old log fails on any error.
- **Test:** `DecisionLogTest.closedLogRefusesWritesAndDoesNotAppearEmpty` and `unreadableFileIsNotANewLog`.
