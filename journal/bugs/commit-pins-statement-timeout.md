# After a commit, a connection ignores a new `statement_timeout` of the server

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes. A regression of [an earlier fix](statement-timeout-splits-booking-at-failover.md).
- **Symptom:** After a reload from 30 s to 5 min, each pooled connection that had committed a booking kept 30 s.
- **Cause:** The restoration set the old value for the session, which overrides the configuration.
- **Fix:** It resets the setting if the old value was the configured one.
- **Cost:** None.
- **Test:** `PostgresDecisionTest.commitKeepsTheSourceOfStatementTimeout`, which failed without the fix.
