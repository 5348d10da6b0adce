# Atomikos commits without a record after a failed write

Status: fixed
Scripts: jta/atomikos-full-volume-skips-log

- **Found by:** a model tester.
- **Symptom:** on a full volume, or after one failed sync, bookings committed unlogged, and a crash split one.
- **Cause:** `CachedRepository.put` answers a failure with a checkpoint that lacks the record, and returns normally.
- **Fix:** Atomikos writes to the client's [decision log](../java-decision-log.md), which reports the failure, so the transaction rolls back. Atomikos sends that rollback only after `max_timeout`, or at the next start.
- **Test:** `DecisionLogTest.recordOfAFailedWriteNeverAppears`; `LostDecisionTest.bookingRollsBackIfItsDecisionCannotBeWritten`.
