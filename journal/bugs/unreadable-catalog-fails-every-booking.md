# Every booking fails if its PostgreSQL role may not read `pg_roles`

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes, under both managers. A regression of [an earlier fix](pgbouncer-leaks-decision-settings.md).
- **Symptom:** After `REVOKE SELECT ON pg_catalog.pg_roles FROM public`, 10 of 10 bookings roll back with "permission denied for view pg_roles", on a direct connection without a standby. The client of 0.3.0 commits all 10. Nothing is split.
- **Cause:** The query of `PostgresDecisions` before the votes names `pg_roles` in a `CASE` arm that applies only behind a pooler. PostgreSQL checks the privileges of all of a query's relations before it runs. By reading, the same applies to `pg_settings`.
- **Fix:** A second query reads the two views, and runs only behind a pooler. The check needs them there, and its error names the one that the login may not read.
- **Test:** `PostgresDecisionTest.directConnectionNeedsNoRightToReadTheRoleCatalog`, which was the expected failure.
- **Cost:** One more round trip for each branch behind a pooler.
