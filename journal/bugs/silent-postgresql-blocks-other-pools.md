# Outside Agroal, an XA call on a silent PostgreSQL server has no timeout

Status: open
Rank: 3
Scripts: none

- **Found by:** a model, while fixing [it for Agroal](silent-postgresql-failover-stops-recovery.md).
- **Symptom:** By reading: under Atomikos, or with a resource that the application enlists itself, a prepare, commit or recovery scan waits until TCP gives up. The stores keep that transaction's locks meanwhile. Nothing is lost.
- **Cause:** The client sets a network timeout only on the connections of `AgroalIntegration`.
- **Tried:** Nothing yet. The timeout has to end before the connection's next use, and the application owns the resources that it registers for recovery.
- **Workaround:** Set `socketTimeout` in the JDBC URL.
- **Test:** The expected failure `ResourceSafetyTest.knownBugXaCallOutsideAgroalHasNoTimeout`.
