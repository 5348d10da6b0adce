# With Spring Boot 3.5's pgjdbc, a cancelled wait for the standby still splits a booking

Status: fixed
Scripts: none

- **Found by:** a model tester, on real processes, under both managers.
- **Symptom:** With pgjdbc 42.7.11, an operator cancels the waits of a prepare and a commit. The booking returns success, and the failover loses its PostgreSQL half.
- **Cause:** [The check](cancelled-prepare-counts-as-vote.md) reads the connection's warnings. Before 42.7.13, the driver discards them with its private statement. Every test used 42.7.15.
- **Fix:** If the server has a synchronous standby, a transaction with xalog refuses those versions before its votes. It also refuses `client_min_messages=error`, which hides the warnings in any version.
- **Option that lost:** A proxy in the driver's private field `conn` kept the warnings, and passed the tester's script; it is in bfef1d19. But it changes another vendor's internals.
- **Cost:** With a standby, Spring Boot's default driver needs an upgrade. The refusal shares [one query before the votes](pgbouncer-leaks-decision-settings.md).
- **Test:** In `PostgresDecisionTest`, `oldDriverIsRefusedBesideAStandby` and `hiddenWarningsAreRefusedBesideAStandby` failed without the fix. `oldDriverCommitsWithoutAStandby` runs 42.7.11 too.
