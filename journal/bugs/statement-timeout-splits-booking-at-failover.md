# With `statement_timeout`, a failover to PostgreSQL's synchronous standby splits acknowledged bookings

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes, under both managers. 0.3.0 has it too.
- **Symptom:** The primary lost its standby for longer than the timeout, and the standby was promoted. In each run, 1 to 5 of about 230 bookings had returned success, and recovery rolled their PostgreSQL halves back.
- **Cause:** Unlike a plain commit, `COMMIT PREPARED` waits for the standby inside its statement. A cancelled wait is only a warning, so the manager deleted its record, and the new primary's branch was an orphan.
- **Fix:** `PostgresDecisions` disables `statement_timeout` around each second-phase commit, recovery's included. It turns the warning of a cancelled wait, as after `pg_cancel_backend`, into `XAER_RMFAIL`, after which the manager [keeps its record](atomikos-forgets-unreplicated-commit.md).
- **Options that lost, by reading:** The warning alone is hidden by `client_min_messages=error`. Reading the timeout before the prepare would take a `SET LOCAL` value for the session's.
- **Cost:** One more round trip to PostgreSQL for each commit, and two more if the session has a timeout; not measured. Such a commit now waits for up to the 20 s of any XA call.
- **Test:** In `PostgresDecisionTest`, `statementTimeoutDoesNotEndTheWaitForTheStandby` and `cancelledWaitForTheStandbyFailsTheCommit`. Both failed without the fix.
