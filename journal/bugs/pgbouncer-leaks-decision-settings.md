# Behind PgBouncer, a commit disables `statement_timeout` for other clients

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes. A regression of [an earlier fix](statement-timeout-splits-booking-at-failover.md); 0.3.0 does not have it.
- **Symptom:** In transaction mode, 143 of 320 bookings began with a `statement_timeout` of 0 instead of 30 s. The role of a branch's owner was set in the same way.
- **Cause:** The change, `COMMIT PREPARED` and the restoration are three transactions, and each may run in another server session.
- **Fix:** No setting is changed unless the backend's process ID is that of the login, which a pooler replaces. Behind a pooler, a booking that would need a change is refused before the votes: one that runs as another role than its login, and one with `statement_timeout` beside a synchronous standby.
- **Option that lost, by reading:** One pipeline of all three statements stays in one session, but skips the restoration after an error.
- **Cost:** One more round trip for each PostgreSQL branch beside xalog; not measured. A client cannot tell a pooler's mode, so session mode is refused too, as is a `SET LOCAL statement_timeout`.
- **Test:** In `PostgresDecisionTest`, the three tests with `BehindAPooler`, which shadow `pg_backend_pid` instead of running a pooler. All failed without the fix.
