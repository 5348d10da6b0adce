# A silent PostgreSQL primary stops commits and Narayana's recovery

Status: fixed
Scripts: connectors/silent-postgresql-failover-stops-recovery

- **Found by:** a model tester, on real processes.
- **Symptom:** The primary lost its network, and its standby was promoted. After 60 s, bookings were still committed only on xalog, stores kept their locks, and Narayana's only recovery thread waited in pgjdbc.
- **Cause:** No XA call on PostgreSQL had a timeout, and a silent host resets no connection.
- **Fix:** With `AgroalIntegration`, a connection without a network timeout gets one of 20 s from the end of its branch to the end of its transaction, and so does each connection of recovery. A timeout is then a broken connection, which recovery already handles. [Other pools](silent-postgresql-blocks-other-pools.md) got it later.
- **Option that lost:** Requiring `socketTimeout` in the URL would refuse the manual's pool, and would also limit the application's statements.
- **Cost:** A `PREPARE TRANSACTION` that takes more than 20 s, as with slow deferred triggers, rolls the transaction back. A commit that takes so long is left to recovery, or has an unknown outcome if it has one phase. `socketTimeout` overrides the limit.
- **Test:** In `ResourceSafetyTest`, `commitEndsAlthoughPostgresIsSilent` and `timeoutOfXaCallsDoesNotApplyToStatements`. Only the script covers the connections of recovery.
