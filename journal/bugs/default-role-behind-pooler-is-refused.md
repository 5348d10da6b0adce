# Behind PgBouncer, every booking of a login with a default role is refused

Status: open
Rank: 3
Scripts: none

- **Found by:** a model tester, on real processes, under both managers. A regression of [an earlier fix](pgbouncer-leaks-decision-settings.md).
- **Symptom:** After `ALTER ROLE application SET role = owner`, 10 of 10 bookings roll back with "SET ROLE behind a pooler", although no transaction changes its role. The client of 0.3.0 commits all 10. Nothing is split. A direct connection or a login as `owner` avoids the check.
- **Cause:** `PostgresDecisions` refuses any branch whose `current_user` is not its `session_user`. But each server session of this login starts with that role, so its `COMMIT PREPARED` needs no change of a setting.
- **Fix:** No fix has been tried.
- **Test:** `PostgresDecisionTest.knownBugDefaultRoleBehindAPoolerIsRefused` is an expected failure.
