# Atomikos's recovery rolls back branches of a running transaction, which then commits elsewhere

Status: fixed
Scripts: jta/atomikos-recovery-rolls-back-live-transaction

- **Found by:** a model tester.
- **Symptom:** when the last vote took longer than `max_timeout`, the earlier voters were rolled back and the last one committed.
- **Cause:** Atomikos refuses to log an expired decision, but counts the expiry from the moment of the write.
- **Fix:** the log refuses the commit of a transaction of which recovery has rolled back a branch. The first fix counted the expiry from the creation, which [depended on the clock](atomikos-clock-step-splits-booking.md). Skipping live transactions in the client's scan lost: it protects xalog's branches, but not PostgreSQL's.
- **Test:** `LostDecisionTest.atomikosDoesNotCommitAfterItsRecoveryHasRolledBack`.
