# A prepare that PostgreSQL's synchronous standby lacks counts as a vote

Status: fixed
Scripts: none

- **Found by:** a model, while fixing [the same for the commit](statement-timeout-splits-booking-at-failover.md).
- **Symptom:** An operator's `pg_cancel_backend` ends a prepare's wait for the standby, and the booking commits under both managers. By reading, a failover then loses its PostgreSQL half.
- **Cause:** The statement succeeds with a warning, which the driver ignores.
- **Fix:** `PostgresDecisions.checkReplication` finds that warning by the name of the server's function, which no locale changes. The transaction rolls back before its decision is written.
- **Cost:** None. It needs the warning, so [`client_min_messages=error` is refused](boot-driver-hides-cancelled-wait.md).
- **Test:** `PostgresDecisionTest.cancelledWaitOfThePrepareRollsBackTheBooking`, which failed without the fix.
