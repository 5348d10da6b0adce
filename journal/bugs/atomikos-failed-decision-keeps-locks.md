# Under Atomikos, a booking whose decision was not written keeps its locks for 5 minutes

Status: fixed
Scripts: java2/atomikos-failed-decision-keeps-locks

- **Found by:** a model tester, in the new decision log.
- **Symptom:** after a failed write of the log, `commit()` threw `RollbackException`, but the branches stayed prepared for `max_timeout`. No data is affected.
- **Cause:** Atomikos sends no rollback then, and leaves the branches to its recovery.
- **Fix:** the log's refusal rolls back each participant directly, before Atomikos notifies the synchronizations through which a pool reclaims its connections. The first fix covered only xalog's branches. Rolling back the coordinator itself lost: the log is called in the middle of its state transition, and afterwards a pool may have lent the database's connection to another transaction.
- **Test:** `LostDecisionTest.bookingRollsBackIfItsDecisionCannotBeWritten`.
