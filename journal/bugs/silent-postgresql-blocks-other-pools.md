# Outside Agroal, an XA call on a silent PostgreSQL server has no timeout

Status: open
Rank: 3
Scripts: none

- **Found by:** a model, while fixing [it for Agroal](silent-postgresql-failover-stops-recovery.md).
- **Symptom:** By reading: on a resource that the application itself registers for Narayana's recovery, a scan or a repeated commit waits until TCP gives up. So does a commit that Atomikos's coordinator repeats after a heuristic state. Nothing is lost.
- **Fixed so far:** In a transaction with xalog, the prepare, commit and rollback of every PostgreSQL connection have the timeout of 20 s, under both managers, and so do Atomikos's scans. It ends before the connection's next use. The cost is that of Agroal: a slower call fails.
- **Cause:** Narayana calls a registered resource directly, and Atomikos's pool may have lent the connection again.
- **Left to try:** Wrapping the helpers in Narayana's `XARecoveryModule`.
- **Workaround:** Set `socketTimeout` in the JDBC URL.
- **Test:** In `ResourceSafetyTest`, `xaCallOutsideAgroalHasATimeout`, which was the expected failure, `scanOfAtomikosHasATimeout` and `statementAfterACommitOutsideAgroalHasNoTimeout`. The rest is the expected failure `knownBugRegisteredRecoveryResourceHasNoTimeout`.
