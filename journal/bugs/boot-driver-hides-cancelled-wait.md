# With Spring Boot 3.5's pgjdbc, a cancelled wait for the standby still splits a booking

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes, under both managers.
- **Symptom:** With pgjdbc 42.7.11, an operator cancels the waits of a prepare and a commit. The booking returns success, and the failover loses its PostgreSQL half.
- **Cause:** [The check](cancelled-prepare-counts-as-vote.md) reads the connection's warnings. Before 42.7.13, the driver discards them with its private statement. Every test used 42.7.15.
- **Fix:** In those versions, `WarningForwarder` replaces the `XAResource`'s reference to its connection with a proxy that keeps the warnings. `client_min_messages=error` hides them in any version, so it is refused before the votes if the server has a synchronous standby.
- **Option that lost, by reading:** A refusal of those versions would refuse Spring Boot's default.
- **Cost:** The refusal shares [one query before the votes](pgbouncer-leaks-decision-settings.md).
- **Test:** In `PostgresDecisionTest`, the two tests that end in `WithAnOldDriver` run 42.7.11, and `hiddenWarningsAreRefusedBesideAStandby`. All failed without the fix.
