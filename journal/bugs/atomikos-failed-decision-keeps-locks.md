# Under Atomikos, a booking whose decision was not written keeps its locks for 5 minutes

Status: open
Scripts: java2/atomikos-failed-decision-keeps-locks

- **Found by:** a model tester, in the new decision log.
- **Symptom:** after a failed write of the log, `commit()` threw `RollbackException`, but the branches stayed prepared for `max_timeout`. Branches in resources other than xalog still do. No data is affected.
- **Cause:** Atomikos sends no rollback then, and leaves the branches to its recovery.
- **Fix:** partial. The log's refusal rolls back xalog's branches at once. Rolling back the whole coordinator was rejected after reading Atomikos's source: the log is called in the middle of a state transition, and afterwards a pool may have lent the database's connection to another transaction.
- **Test:** `LostDecisionTest.bookingRollsBackIfItsDecisionCannotBeWritten`; the next test shows the open part.
